# A Hive-style folder was missed from inside, or with a long line

**Found by** an independent trial of the fix for [such folders](hive-folders-lose-their-partition-columns.md).

**How it showed.** `submit STORE .` inside `deleted=true/`, or a first line of over 1 MiB, still made deletes into upserts. The harmless `deleted=False/` was refused.

**Cause.** The check saw the path as it was typed, and only the start of the file.

**Fix.** It takes the absolute path, and follows the first line as it passes.

**Test.** `ParquetTest.aColumnThatOnlyAFolderGivesIsRefused`, and the script of this name in `qa/defects` for the relative path.

**Cost.** None.
