# A frozen clean-up deleted files of the store that took its path

**Found by** an independent trial of the fixes to restores.

**How it showed.** A server was frozen while it cleaned up, and a restored store was moved to its path. It woke and deleted that store's tables.

**Cause.** `Cleaner` checked the identity once, and the storage then found each folder by its path. Old epochs of the logs went the same way.

**Fix.** `Storage.delete` takes the check. It first takes hold of the folder, then checks, and deletes through what it holds: an open folder on Linux, and an inode's path on HDFS. More checks by path would only have narrowed the gap.

**Test.** `TakenPathTest.aCleanUpThatSleptDeletesNothingInTheStoreThatTookItsPath` and `HdfsStorageIT.aCheckedDeleteSparesTheDirectoryThatTakesThePathAfterTheCheck`.

**Cost.** A check for each local folder and each dropped epoch, and one more call to the NameNode for each list.

**Still open.** A bucket has nothing to take hold of, and a restored file has the same ETag, so a conditional delete would not help. Java holds no folder open outside Linux. `TakenPathTest.norDoesOneThatCannotHoldAFolder` is expected to fail.
