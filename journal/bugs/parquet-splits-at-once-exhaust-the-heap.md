# Many Parquet splits at once exhausted the heap

**Found by** an independent trial of the fix for large rows.

**How it showed.** Sixteen clients read a table of 80 MB as Parquet from a server with 512 MB, and some got 500.

**Cause.** Each held a row group of 32 MB, and a server streams four splits for each core.

**Fix.** The row groups of all files that a process is writing share a quarter of its heap, down to 1 MiB each. To make splits wait instead would let slow clients hold up the others.

**Test.** `ExportTest.filesThatAreWrittenAtOnceShareTheHeap`.

**Cost.** A busy process with a small heap writes smaller row groups.
