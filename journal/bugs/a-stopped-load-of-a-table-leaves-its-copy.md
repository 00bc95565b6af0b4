# A stopped load of a table left its copy on the scratch disk

**Found by** an independent trial of the sources.

**How it showed.** After a SIGTERM, the next load failed on a disk that it fitted.

**Cause.** The copy was a named file, which only a `finally` deleted.

**Fix.** `SpooledLines` deletes the name as soon as the file is open.

**Test.** The last assertion of `SourceRaceTest.aBatchFromAPositionThatTheSourceHasLeftIsNotAccepted`, and a script in `qa/defects`.

**Cost.** None.
