# The inbox missed a writer in a container

**Found by** an independent trial of sending data.

**How it showed.** A file that was open through a bind mount was taken over. Its producer rewrote it, which destroyed the accepted batch.

**Cause.** `LocalWriters` compared the paths that `/proc` shows.

**Fix.** It compares device and inode. A file of the inbox that is reached through a link outside it is checked too.

**Test.** `InboxLeftoversTest.aWriterIsSeenUnderAnyNameOfTheFile`.

**Cost.** One more `stat` for each descriptor that is open for writing. Not measured.
