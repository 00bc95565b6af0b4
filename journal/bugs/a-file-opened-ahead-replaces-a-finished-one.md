# A file that was opened ahead replaced a finished one

**Found by** an independent trial of the changes for speed. No release had it.

**How it showed.** On HDFS, a recrawl and one reset connection to the NameNode published a version whose table could not be read. Without a fault, the last stage of such a tick failed once.

**Cause.** A task that had deferred one file of state opened [files ahead](../early-files.md) under its own names. Its other file could have outgrown the buffer, and so lie finished under one of those.
The last stage claimed that name. If the early `create` was slow or failed, a hedge wrote elsewhere and renamed its file over the finished one, as hedges may: no name is ever given to two files.

**Fix.** Each file that is opened ahead gets a fresh name.

**Test.** `DeferredWritesTest.noAttemptOpensAFileAheadUnderANameThatItHasUsed`.
