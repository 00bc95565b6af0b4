# A reload of a new folder took the old folder's order

**Found by** an independent trial of the fixes to sources.

**How it showed.** Files with the old names were taken in the old order, so an older value won.

**Cause.** Other bytes under a known name counted as a correction, in any folder.

**Fix.** A mark names the folder that the marks describe. It follows a move once no file contradicts it. In another folder, other bytes are another file.

**Test.** `FolderRewindTest.anotherFoldersFilesHaveTheirOwnOrder`.

**Cost.** A move makes a version without a change. Format 6 has no such mark until its next batch.
