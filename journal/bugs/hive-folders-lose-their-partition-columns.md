# Hive-style folders lost their partition columns

**Found by** an independent trial of the clients and connectors.

**How it showed.** Files that Spark's `partitionBy` had put under `deleted=true/` were accepted as upserts, and an optional field became null.

**Cause.** Only the files are read, and such a column is not in them.

**Fix.** `PartitionFolders` refuses a file that lacks a declared field or the delete marker, if a folder above it stands for that. The client now sends those folders as part of the name. To fill the fields from the names would be a new feature, and lost for now.

**Test.** `ParquetTest.aColumnThatOnlyAFolderGivesIsRefused` and `TargetContract.aDeleteMarkerThatOnlyAFolderGivesIsRefused`.

**Cost.** Such files must be written again with the column. In JSON Lines only the first line is looked at. A client of your own, or of an earlier release, that sends no folders is not protected.
