# `tryMap` behind a reducer left a buffer in the next row

**Found by** the author of [the fix for input records](trymap-leaves-a-buffer-in-the-next-record.md).

**How it showed.** A row threw half-way through a static buffer, and its text was published in the next row: behind a reducer or a join, within one record, or in another task.

**Cause.** Only the same task's next input record was checked.

**Fix.** `CheckedAttempts` calls the function twice for every row whose type can be saved, and stops the run if the results differ. It cannot wait for an exception, since another task may get the buffer before that has arrived. What the first call did to the row's arrays and collections is undone. Results are compared by a `RowSketch`, which takes only the size and the beginning of a large array or collection.
[Some state still escapes](trymap-leaves-a-counter-wrong-for-good.md).

**Test.** `JobMistakesTest.soDoesOneThatNoNextRecordShows` and `aTriedFunctionMayUseUpItsArgumentAndReturnAnyObject`.

**Cost.** A function under `tryMap` takes twice its time, though only one call counts against the record's budget. One that puts the time of day into its results now stops the run, even if no table shows that field.
