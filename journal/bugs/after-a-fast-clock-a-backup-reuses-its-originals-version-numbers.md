# After a fast clock a backup reuses its original's version numbers

**Found by** an independent trial of the design.

**How it showed.** A store and its backup published one number.

**Cause.** The jump ignored the original's unused jump.

**Fix.** It goes beyond that, by a random amount if the clock lags. See [the design](../store-identity.md).

**Test.** `IdentityTest.aBackupJumpsBeyondAJumpThatItsOriginalHasNotUsed`.

**Cost.** None.
