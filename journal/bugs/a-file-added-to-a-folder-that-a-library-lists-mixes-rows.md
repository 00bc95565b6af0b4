# A file that was added to a folder which a library lists mixed rows

**Found by** a review of the limits that the comparison of what a job reads had left.

**How it showed.** A step had a library list its rules. One was added, and a version had rows of both sets.

**Cause.** No listing by a library counted, since libraries list the temporary folder.

**Fix.** They count, except in the places where libraries look for their own ends (`FolderWalk.isOfLibraries`).

**Test.** `RedeployTest.aFolderThatALibraryListsMixesNoRows`, and the script.

**Cost.** Such a folder must have the same names on every worker, and a new name causes a full run.
