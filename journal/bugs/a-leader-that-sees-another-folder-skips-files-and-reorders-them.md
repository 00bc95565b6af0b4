# A leader that sees another folder skips files and reorders them

**Found by** an independent trial of the journal's leads.

**How it showed.** A leader without the mount synced an empty folder with success.

**Cause.** The position did not name the folder.

**Fix.** A mark has a local folder's inode. Another folder stops the source while it is empty.

**Test.** `FolderOrderTest.anotherFolderStopsTheSourceWhileItIsEmpty`.

**Cost.** A folder that was made anew fails until its first file.
