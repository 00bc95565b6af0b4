# A restore without a rollback leaves a chained input wrong

**Found by** an independent trial of sources.

**How it showed.** A restored input kept rows that the upstream table lacked.

**Cause.** Only a skipped batch of the source itself paused it.

**Fix.** A skipped rollback, or snapshot of its input, does so too.

**Test.** `SourceRewindTest.aRestoreWithoutARollbackStopsTheSources`.

**Cost.** None.
