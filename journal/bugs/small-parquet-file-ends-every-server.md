# A Parquet file of 248 bytes ended every server

**Found by** an independent trial of reading and access.

**How it showed.** A dictionary claimed two billion entries. The server ran out of memory and exited, and the client took the file to the next.

**Cause.** The library allocates by the counts in a file before it reads what they count: for dictionaries, packed runs, deltas, and the lists and strings of its metadata.

**Fix.** `ParquetDecoding` holds each count against its page's header first, and the memory for what the headers claim is reserved. `ParquetHeaders` bounds the metadata by its length. A schema may be nested 100 deep.

**Test.** `HeapLimitsTest.aCountThatAPageCannotHoldIsCorrupt` and `aSchemaThatIsNestedTooDeeplyIsRefused`.

**Cost.** A pass over the headers of each page's runs; not measured.
