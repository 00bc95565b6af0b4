# A second replay brings back what the operator skipped

**Found by** an independent trial of sources.

**How it showed.** A replay from the version of an earlier rollback took the file that had been skipped.

**Cause.** That version is older than the skip, which left no trace.

**Fix.** A mark records the skip, and the version's point names the pause that it answered.

**Test.** `SourceRewindTest.aReplayFromTheVersionOfARollbackKeepsTheSkipThatAnsweredIt`.

**Cost.** None.
