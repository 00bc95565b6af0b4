# Of two exports that overlapped, one published part of a table

**Found by** an independent trial of Spark and HDFS, and an independent trial of reading and access (`overlapping-exports-publish-a-partial-table`).

**How it showed.** The earlier export reported all its rows, and its folder had half of them, or none.

**Cause.** The later one deleted its files before its folder, and it never looked whether they were there.

**Fix.** A rival's folders are renamed away before they are emptied, and `publish` requires every file.

**Test.** `ExportFolderTest.anExportIsWholeOrRefusedWhereverARivalPausesInItsBeginning`.

**Cost.** None measured.
