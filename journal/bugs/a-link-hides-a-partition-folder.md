# A link hid the folder `deleted=true`, and its deletes became upserts

**Found by** an independent trial of the clients and connectors.

**How it showed.** A file under such a folder was refused by its own path, and accepted through a link to it or to its folder.

**Cause.** Only the folders of the path as it was written were looked at.

**Fix.** `BatchFiles.foldersAbove` also gives those of the real path, on a store and in the client.

**Test.** `ParquetTest.aLinkHidesNoFolderThatGivesAField`.

**Cost.** One more look at the file system for each local file.
