# The inbox was not known under a short URL

**Found by** an independent trial of sending data.

**How it showed.** `hdfs:///store/inbox/day` was copied as an outside folder, with no check for writers, and stayed in the inbox.

**Cause.** The location was compared as text with the store's qualified URL.

**Fix.** `InboxPaths` asks whether a folder is the inbox: on HDFS by its path and the status of the store's `logs`, and on a local disk by the file's identity, which also sees through a bind mount.

**Test.** `RemoteFilesTest.theInboxIsKnownUnderAnyUrl`.

**Cost.** One more connection for a URL that is spelt differently. Not measured.
