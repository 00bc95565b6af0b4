# A begun entry damaged a foreign copy

**Found by** a reading of the code, and then a test.

**How it showed.** On HDFS the next entry's file is opened ahead, with its first four bytes. Another tool copied the store with it, and the copy took the store's path while the writer slept before its rename. Those four bytes became the copy's last entry.

**Cause.** The rename goes by path.

**Fix.** A writer that finds another store after its rename deletes the entry if it has no more than those bytes. Nobody can have read it. A writer that is killed in between still leaves it, and the copy then reports damage.

**Test.** `TakenPathTest.aWriterThatSleptLeavesNoBegunEntryInAForeignCopy`, on a local disk that plays the rename.
