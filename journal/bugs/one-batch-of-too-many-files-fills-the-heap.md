# One batch of too many files filled the heap

**Found by** a review of the design, by reading. We then showed it with `submit` and a heap of 256 MB.

**How it showed.** 70,000 files of one line were accepted after 28 s. With 150,000, the process still collected garbage after 100 s, and said nothing. By reading, an entry's body cannot exceed 2 GB in any heap, and each request for the status decoded the first pending entry again.

**Cause.** The backlog's limit on parts counted only earlier batches.

**Fix.** A batch with over 1.25 times that limit in files, or with over 3 million parts, is turned away with `BAD_USAGE`. That is no lasting verdict, since another process may have more heap. The status remembers when the first pending batch arrived.

**Test.** `InboxRetryTest.aBatchOfMoreFilesThanTheHeapHoldsIsLeftForALargerOne`. The limit of 3 million and the status have no test of their own.

**Left.** Few files that make very many parts are counted only against the 3 million, and only once they are parsed. A snapshot of more parts than that, which is about 48 TB, cannot be sent.
