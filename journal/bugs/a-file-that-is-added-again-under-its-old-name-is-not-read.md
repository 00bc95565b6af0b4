# A lake file that was added again under its old name was not read

**Found by** an independent trial of lake sources.

**How it showed.** A table dropped `part-0.parquet` and imported a new one. The source took nothing, and reported success.

**Cause.** Two snapshots' files were matched by path alone.

**Fix.** A file is also its size, and its rows and sequence number in Iceberg, or its time in Delta. Another file at an old path asks for a reload, since the old keys are gone. So does a file whose size is not what its table says. Two cases with [an equally large file](an-equally-large-lake-file-passed-for-the-old-one.md) came later.

**Test.** `IcebergSourceIT.anotherFileAtAnOldPathNeedsAReload`.

**Cost.** Dropping and importing the very same file between two reads also asks for a reload.
