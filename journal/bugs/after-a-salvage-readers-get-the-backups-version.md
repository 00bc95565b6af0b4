# After a salvage, readers got the backup's version

**Found by** an independent trial of the operator's tools.

**How it showed.** With all steps taken, the servers showed the backup's tables until their next scheduled run.

**Cause.** An ordinary takeover refuses an older version, but a salvage comes before its batches, and its steps ended without a run.

**Fix.** The last step is `run`. It is a full one if the old store had a newer version of the same input.

**Test.** `SalvageStepsTest.theStepsEndWithAVersionNewerThanTheOldStores`.
