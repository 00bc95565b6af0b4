# A reload could not repair lost Iceberg index folders

**Found by** an independent trial of the sinks.

**How it showed.** With all `_deltaforge` folders deleted, each reload failed.

**Cause.** Only the first step made the folders of the checkpoint's table.

**Fix.** Each step that loads makes them.

**Test.** `IcebergFolderIT.aReloadMakesLostIndexFoldersAgain`.

**Cost.** None.
