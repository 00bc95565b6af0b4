# Ordinary Parquet files exhausted a server's heap

**Found by** an independent trial of ingest.

**How it showed.** Sixteen files from DuckDB, each with a page of 96 MB, were sent at once to a server of 1 GB. Half got 500.

**Cause.** Pages were allocated outside every budget.

**Fix.** A reader adds up its pages' headers, and reserves all that it will need at once, from a quarter of the heap and while it holds nothing else. What can never fit is refused.

**Test.** `HeapLimitsTest.filesWithLargePagesWaitForEachOther`.

**Cost.** The footer and the pages' headers are read twice, and fewer such files are read at once; not measured.
