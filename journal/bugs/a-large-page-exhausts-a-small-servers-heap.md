# A large page exhausted a small server's heap

**Found by** an independent trial of the known crashes.

**How it showed.** One page of 60 MB in a web archive ended a server of 300 MB.

**Cause.** The limits on a page and on a line ignored the heap.

**Fix.** `HeapLimits` derives them from it. The batch is refused, and the page is not skipped, so that a batch never means something else on another server.

**Test.** `HeapLimitsTest.aPageThatIsTooLargeForTheHeapRefusesItsArchive` and `aLineThatIsTooLongForTheHeapIsRefused`.

**Cost.** A heap of under 1.5 GB refuses some large records that might just have fitted.
