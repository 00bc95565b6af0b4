# An exception leaves a buffer in another record's row

**Found by** an independent trial of the known wrong answers.

**How it showed.** A record threw half-way through a static buffer and was quarantined. Its text was published in a sound record's row.

**Cause.** A function's own exception did not taint the job's classes.

**Fix.** Any exception of the job's that fails a task taints them, as soon as the engine sees it. The next record might also fail on what the first has left, even in another task, and be quarantined for it.
So a record is blamed only if it fails again in a private copy of the classes. If that copy cannot be loaded, only the first failure in sound classes counts. Threads that have met tainted classes are replaced, for the sake of their thread-local variables.

**Test.** `CutShortTest`: "map throws", "reducer throws" and `aRecordThatFailsOnWhatAnotherHasLeftIsNotBlamed`. Its test that such a failure keeps the classes asserted the bug, and now asserts that only a failure costs them.

**Cost.** The job is defined once more for each failing record, for at most 30 s in a task, and again after the run. Meanwhile its static fields take their memory twice. Not measured.
