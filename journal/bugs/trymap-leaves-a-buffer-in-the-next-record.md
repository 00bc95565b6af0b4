# `tryMap` left a buffer in the next record's row

**Found by** the author of the fix for exceptions that fail a task.

**How it showed.** A record threw half-way through a static buffer. `tryMap` collected the exception, and the record's text was published in the next one's row.

**Cause.** The classes stay after an exception that fails no task.

**Fix.** The task's next record is mapped twice. The run stops if the rows differ. This is a part of a fix. To load the job afresh for each exception would make a sound job with many bad rows unusable. To call the function twice on one row would break a sound one that consumes its argument, and rows between maps cannot be compared. Only an input record can be decoded again and has a hash of its rows, so `trymap-after-a-reducer-leaves-a-buffer-in-the-next-row` stays open.

**Test.** `JobMistakesTest.aBufferThatACollectedExceptionLeftDirtyStopsTheRun`.

**Cost.** One more record is mapped for each exception, and at most 100 in a task. Not measured.
