# A refused snapshot leaves the inbox

**Open.** Nothing is lost.

**Found by** an independent trial of the clients.

**How it showed.** A snapshot in the inbox passed its guard, and its folder was taken. Another producer's batch came before the commit, so the guard was asked again, and refused. The folder was no longer in the inbox.
The refusal names its place. The same paths with the same `--id` go on from there, and clean-up returns them after a day.

**Cause.** The files must be moved before the commit, and the verdict is final only at the commit.

**Why it is open.** We considered moving them back after the refusal, and did not try it. A refusal shuts out only the earlier tries of the same kind. A later try under that id, or one with `--confirm`, may by then have found the files where they are, and checked them.
It would commit a batch whose files are back in the inbox: lost if the producer deletes them, and counted twice if it sends them again. To exclude that, the return must first be entered in the batch log, as clean-up does with its upload fence,
and that fence would fail all other uploads in progress. A fence for one upload is a change of the commit protocol, which risks more than this bug costs.

**Test.** The script of this name, which is expected to fail.
