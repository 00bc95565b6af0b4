# Clean-up freed nothing with a top folder on another disk

**Found by** independent trials of the local disk and of the operator's tools (`clean-frees-nothing-with-a-folder-on-another-disk`).

**How it showed.** With `state/` a link to another file system, every clean-up failed at its first folder.

**Cause.** Every folder was renamed into the one `.trash`.

**Fix.** If that fails, the folder gets a hidden name beside its old one, and is emptied there. The inbox and `uploads/` must still share a file system, or a takeover fails.

**Test.** `FullDiskTest.foldersGoThoughNothingCanBeMovedIntoTheTrash`.

**Cost.** None measured.
