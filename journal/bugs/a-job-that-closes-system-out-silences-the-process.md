# A job that closed `System.out` silenced the process

**Found by** an independent attack on [the fix for a job's log lines](a-jobs-log-lines-land-in-changes-and-json.md), which caused it.

**How it showed.** A job closed a writer over `System.out`, as Jackson's `writeValue` does. A failed run then exited with 1 and no message.

**Cause.** `System.out` and `System.err` were one object.

**Fix.** `System.out` is a stream of its own over standard error, and to close it only flushes it.

**Test.** `JobLogTest.aJobThatClosesItsOutputLeavesStandardErrorOpen`, and the script of this name.

**Cost.** None.
