# A deposed NameNode makes `submit` refuse sound files (open)

**Found by** `.ci/long`, once, in the script of [an earlier bug](deposed-namenode-makes-a-batch-of-stale-files.md).

**How it shows.** Nine seconds after a cut-off NameNode was replaced, `submit` said that a file written since "is not the file that was listed". It accepted nothing, and said to try again.

**Cause.** By reading: the folder is listed after a barrier, but each file is opened on a new connection, which may reach the deposed NameNode. That one answers reads for about 20 s, and lacks the file.

**Why it is open.** The reader would need a barrier of its own. That writes to the store's folder, which `StoredFile` does not name. We have not built it.

**Test.** `RemoteFilesTest.aFileThatOnlyADeposedNameNodeLacksIsRead` is expected to fail. The script is unchanged, so it may fail `.ci/long` again.
