# Other look-ups in the variables still made every run full

**Found by** an independent trial of [the fix for such look-ups](look-ups-in-a-copy-of-the-variables-make-every-run-full.md).

**How it showed.** A step looked up a name from each record in a copy of the variables. Every run was a full one with 5,000 names like `t7_RATE`, and with 100 like `B7` under a scheduler that sets `BUILD_NUMBER`.

**Cause.** The patterns that stand for names were not limited, and a name without a separator went by its first letter at once.

**Fix.** Patterns widen by stages, with room for 64 in each: the name, its part up to a separator, its first two letters, and only then its first.

**Test.** `RedeployTest.whateverTheirForm`, and the script.

**Cost.** A variable that fits such a pattern by chance still causes a full run when it changes.
