# A batch of many files failed only once all were sent

**Found by** an independent trial of the limits.

**How it showed.** `submit` of 90,000 files to a server ran out of its 1 GB after 172 s, with all files staged and none accepted.

**Cause.** A receipt has 3 KB, and the client copied them all four times for its last request. [The limit on a batch's files](one-batch-of-too-many-files-fills-the-heap.md) did not cover staged ones.

**Fix.** The client streams the receipts. With over 1,000 files it first asks the server how many it takes, by `most_files` in `GET /v1/ingest`, and checks its own heap. The Python client asks too. A server also counts the receipts that it redeems.

**Test.** `BatchesTest.aBatchOfTooManyFilesIsRefusedBeforeAnyIsRead`. The Python client's check and the server's count have none.

**Cost.** One request more for a batch of over 1,000 files.
