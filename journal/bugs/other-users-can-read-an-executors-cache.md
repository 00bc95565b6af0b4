# Other users could read an executor's cache

**Found by** an independent trial of Spark and HDFS.

**How it showed.** The copies of kept input in `/tmp/deltaforge-cache-USER` had the mode 0644, and anybody could make that folder first.

**Cause.** Folder and files took the default permissions, and nobody looked at the owner.

**Fix.** Copies are created for their owner alone. The default folder is made private, and is not used if it is another user's. A chosen folder keeps its permissions.

**Test.** `CachedFilesTest.noOtherUserCanReadACopy` and `aDefaultFolderThatAnotherUserMadeIsNotUsed`.

**Cost.** An executor whose default folder is taken reads from the store, and warns once.
