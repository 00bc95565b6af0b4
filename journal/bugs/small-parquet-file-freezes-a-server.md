# A Parquet row with a billion elements filled any heap

**Found by** an independent trial of reading and access.

**How it showed.** A well-formed file of 270 bytes froze a server for up to a minute, and got 500.

**Cause.** The whole row was built, as objects and as JSON, before any limit applied.

**Fix.** `CountingConverter` and the JSON's stream charge each part before it is made. A large row takes the turn of a long line, and one of over a quarter of the heap is refused.
A small file can still describe very many rows, as a small gzip file can; nothing limits a batch's size.

**Test.** `HeapLimitsTest.aRowThatIsTooLargeForTheHeapIsRefused`.

**Cost.** One more copy of each string; not measured.
