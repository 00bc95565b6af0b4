# Clean-up filled the disk with its own archive of ids

**Found by** an independent trial of the local disk.

**How it showed.** A merge of the archive did not fit, stayed, and was tried again in the reserve's room. Then no `clean` could commit.

**Cause.** Nothing deleted the half-written file.

**Fix.** It is deleted, and the ids wait in the log until there is room.

**Test.** `FullDiskTest.anArchiveOfIdsThatDoesNotFitIsDeletedAndLeftForLater`.

**Cost.** None measured.
