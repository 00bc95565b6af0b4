# A file that was corrected before the rollback undid newer files

**Found by** an independent trial of the fixes to sources.

**How it showed.** If the source had noticed the correction, the replay took the file last.

**Cause.** The place that the stop reserved for the change outranked the place at which the file had been taken.

**Fix.** A replay gives such a file its old place back.

**Test.** `FolderRewindTest.aCorrectionThatWasNoticedBeforeTheRollbackKeepsItsPlace`.

**Cost.** None.
