# The folder of a Delta Lake table brought back deleted rows

**Found by** an independent trial of the clients and connectors, as a lead. The script's table is written by hand.

**How it showed.** A snapshot of a table had a row that a `DELETE` had removed, and `submit` exited with 0.

**Cause.** Such a table keeps its superseded files, and only `_delta_log` says which count. That folder was skipped for its name, as `_SUCCESS` is.

**Fix.** `BatchFiles.checkNoTable` refuses a folder with `_delta_log`, or with Hudi's `.hoodie`: on this machine, in the inbox and on HDFS. Files that are named one by one are read as before.
A lead from reading showed the same for a partition's folder that is named directly, and for Iceberg's `data`. `checkNoTableAbove` now looks above the `name=value` folders, and for a `.metadata.json` beside `data`.

**Test.** `JsonLinesTest.aTableWhoseLogNamesItsFilesIsRefused` and `soIsAPartOfOne`.

**Cost.** A table that has no superseded files is refused too, since the log is not read. So is the repeat of a batch that an earlier release took from such a folder, unless it names the files.
