# A batch without --input went to a job that never went live

**Found by** an independent trial of the fixes to sending data.

**How it showed.** A job whose only input had another name was deployed and withdrawn. A batch from in between was called published, and was in no table.

**Cause.** An input that was left out meant the newest job's only one.

**Fix.** Such a batch is refused while the live job lacks that input.

**Test.** `InputChecksTest.aBatchMustNameItsInputWhileAJobWithAnotherIsBuilt`.

**Cost.** During that build, producers must name their input.
