# A busy server committed to the store that took its path

**Found by** an independent trial of the fixes.

**How it showed.** A server was frozen in a commit, and a restored store was renamed to its path. In 3 of 22 freezes the server put an entry or a witness in the new batch log before it ended, and commands called the store damaged.

**Cause.** `FolderLog` wrote by path, and only then checked that the log was the same. A witness had no check. In a bucket, restored logs have a prefix of their own.

**Fix.** Each such write stages its file in the folder, sees that the last confirmed entry is the same file, and then links or renames. A swap before the look fails the look, and a later one takes the staged file away. To delete a stray entry afterwards would not do, since others may have built on it. A staging folder of one's own would come along in a plain copy.

The first try called back into the log for that look. `RollbackTest`, which gives a commit 40 calls to the storage, then failed, also when two other calls were saved. The look is now the condition of the put itself. At first that test's disk counted it as part of the link, which hid the call; an independent trial of the fix objected, and it is a step of its own.

**Test.** `TakenPathTest.aWriterThatSleptInACommitAddsNothingToTheStoreThatTookItsPath`.

**Cost.** One more `stat`, or call to the NameNode, for each entry and each witness. On a local disk a witness is now staged and synced too.
To get past a busy rival, a batch needs a pause of 40 calls, not 39, and a rollback 42, not 40. So `RollbackTest`'s case of 40 for a rollback is expected to fail. Not tried: a link through an open handle of the folder, which needs no look.
