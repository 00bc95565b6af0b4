# Spooled files that a costly map had read made every run full

**Found by** an independent trial of what a job is seen to read.

**How it showed.** A function read one file for each value, through a helper of the steps. The files counted as changed once they were removed.

**Cause and fix.** Those of [the renewed token](a-token-that-is-renewed-during-a-run-fails-it.md).

**Test.** `RedeployTest.norDoesOneThatHasAParser`, and the script.

**Cost.** None.
