# A pin did not hold after a fast clock was put right

**Found by** an independent trial of the clients' record.

**How it showed.** A version was pinned while the server's clock was two hours ahead. With the right time, a pin for an hour got 200, and clean-up deleted the version seconds later.

**Cause.** Readers of a version share a pin. The server remembered its end by the clock, took it to last long enough, and wrote nothing.

**Fix.** Every request writes the pin, for the longer of its own lease and what the monotonic clock says is left.

**Test.** `qa/defects/clocks/a-pin-does-not-hold-after-a-fast-clock-was-put-right.py`, since it takes a process with a false clock.

**Cost.** A short pin within a longer one now costs a commit too.
