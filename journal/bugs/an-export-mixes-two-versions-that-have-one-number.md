# An export mixed two versions that had one number

**Found by** an independent trial of reading and the clients.

**How it showed.** After a store was built anew, one folder had a table of each store's version 1.

**Cause.** Versions were compared by the number in their files' names.

**Fix.** A manifest names the version's id too. Folders that 0.3.0 wrote are still compared by number.

**Test.** `ExportFolderTest.twoVersionsOfOneNumberAreNotMixed`.

**Cost.** None.
