# A rollback did not restore order values after two deployments

**Found by** an independent trial of order values across deployments.

**How it showed.** After an order was removed and added again, a rollback to before both let older lines win. A rollback to after both revived dropped values. A build that caught up with the old job dropped values a second time.

**Cause.** A rollback restored the values, but kept the head's lapses, and a digest had to guess which values they meant.

**Fix.** A rollback restores the notes with the values, also for the guards and for a build's catch-up. It keeps only the lapses that came after it was accepted. The digest is gone.

**Test.** `OrderedInputTest.aRollbackToBeforeTwoChangesOfOrderRestoresTheValues`, and the three after it.

**Cost.** While a rollback is pending, guards read the head's state too.
