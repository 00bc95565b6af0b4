# One silent call of a costly map stopped all versions

**Found by** an independent trial of the documented limits.

**How it showed.** A service kept one connection and never answered. There was no version, and no failure.

**Cause.** A call had no deadline.

**Fix.** A call whose thread has not run for 45 budgets fails its run with `UNAVAILABLE`. The next run has fresh classes, and the answers so far. See [deadlines](../deadlines.md).

**Test.** `SilentCallIT`.

**Cost.** A call that rightly waits for over 15 minutes, without once waking, needs a higher `--record-budget`.
