# Long receipts exhausted a server's heap

**Found by** an independent trial of the known crashes.

**How it showed.** Sixteen connections, each in the middle of a receipt of 19 MB, ended a server of 512 MB.

**Cause.** A list of receipts was parsed as it arrived, outside the budget of uploads.

**Fix.** A list of over 32 KiB is spooled as an upload is, and parsed once it is whole, one at a time. A receipt's length is bounded by the heap.

**Test.** `HeapLimitsTest.aLongRequestIsReadOnlyOnceItHasArrived`.

**Cost.** The acceptance of a batch of many files waits its turn among the uploads; not measured.
