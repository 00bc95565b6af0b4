# A late copy of `cancel` stopped a later run

**Found by** an independent trial of the clients' record.

**How it showed.** A copy waited at a frozen follower, and then stopped a later batch's run. With `--every now`, nothing started that run again.

**Cause.** The request named nothing.

**Fix.** The leader numbers its runs and checks, from a random start. A client first asks for the last number, and its cancellation spares all later ones and those of other leaders. A time would have needed the leaders' clocks to agree. A request without the header stops everything, as in 0.4.0.

**Test.** `CancellationsTest`, and `qa/defects/cluster/a-late-copy-of-a-cancel-stops-a-later-run-and-nothing-restarts-it.py`.

**Cost.** One more request.
