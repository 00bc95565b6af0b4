# A column in a file overrode its partition's value

**Found by** an independent trial of lake sources.

**How it showed.** Imported files that had moved from `status=new` to `status=done` gave `new`, where Spark reads `done`.

**Cause.** The partition's value was used only if the file had no column of that name.

**Fix.** A column that is found by its name never stands for a partition column, as both specifications say.

**Test.** `DeltaSourceIT.aPartitionsValueBeatsTheFilesOwnColumn`, `IcebergSourceIT.aPartitionsValueBeatsAnImportedColumnAndACorrectedMappingIsRead`.

**Cost.** None.
