# A reload brings back a file that was rolled back and skipped

**Found by** an independent trial of the journal's leads.

**How it showed.** A reload published a skipped file's values.

**Cause.** A skip left no trace.

**Fix.** A folder's reload leaves out the files of skipped steps, and a topic's asks first.

**Test.** `FolderOrderTest.aReloadLeavesOutWhatWasSkippedAfterARollback`.

**Cost.** None.
