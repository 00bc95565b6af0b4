# The column names of Parquet uploads stayed in the heap

**Found by** an independent trial of the fix that charges pages.

**How it showed.** Sound uploads, each with a column of a new long name, filled a heap of 512 MB after 74 files.

**Cause.** The library's classes for a column chunk put each path and list of encodings into static maps that never forget.

**Fix.** The library converts only the schema. Chunks are read from the footer's own structures.

**Test.** `ParquetTest.theLibraryKeepsNoNameOfAColumn`.

**Cost.** No format changed. Time was not measured apart from [all fixes together](../cost-of-the-fixes.md).
