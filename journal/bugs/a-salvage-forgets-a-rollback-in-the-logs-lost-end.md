# A salvage forgot a rollback in the log's lost end

**Found by** reading, and then shown by a test.

**How it showed.** The batch log's last entry, a published rollback, was lost. The salvaged records lacked what it had undone, but the source was not paused, and read on as after `--skip`.

**Cause.** The sources' positions go with the log's end. The salvage paused them if that end may have had a source's batch, and a rollback is none.

**Fix.** A version beyond the log's end records where a rollback has returned each source, and the salvage pauses the source there.

**The same mistake elsewhere.** A source that must take everything again was paused at the backup's point, even if a rollback had gone back further. It now keeps the earlier point.

**Test.** `SalvageStepsTest.aRollbackThatOnlyAVersionStillHasPausesItsSource`.

**Cost.** None.
