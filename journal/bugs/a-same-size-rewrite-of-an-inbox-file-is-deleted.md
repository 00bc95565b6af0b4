# Clean-up deleted a file that had replaced an accepted one

**Found by** an independent trial of the known losses.

**How it showed.** A producer replaced its file by a rename, inside a folder that had been taken. The new file had the same size, and was deleted unread.

**Cause.** A file with another inode counted as the same file in a restored store.

**Fix.** On a local disk the list of taken files has a checksum of each. A file whose status differs is deleted only if its checksum matches. On HDFS no producer can hold a folder across its rename.

**Test.** `InboxLeftoversTest.aFileThatIsReplacedByOneOfTheSameSizeComesBack`.

**Cost.** A local takeover reads its files once more; not measured. The list has a new field, which an earlier release's clean-up does not know.
