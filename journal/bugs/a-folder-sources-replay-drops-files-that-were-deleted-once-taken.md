# A folder source's replay drops files that were deleted once taken

**Found by** an independent trial of the documented limits.

**How it showed.** A replay succeeded without a good file that had been deleted.

**Cause.** Nothing compared the rewound marks with the folder.

**Fix.** `FolderRewind` names each file that is gone and has no copy.

**Test.** `FolderOrderTest.aReplayOrReloadNamesDeletedFilesAndChangesNothing`.

**Cost.** A wrong file that the operator deletes is named too.
