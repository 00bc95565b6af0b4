# A list in one header field exhausted the heap

**Found by** an independent trial of the fix for [many small fields](tiny-headers-without-a-token-exhaust-the-heap.md).

**How it showed.** Four requests without a token, each with a `Transfer-Encoding` of 8 MB, silenced a server of 512 MB.

**Cause.** Jetty splits that value into a list before the limit on fields sees it.

**Fix.** The bytes after the request line are counted as they arrive.

**Test.** `RequestHeadersTest.aLongFieldIsRefusedBeforeItEnds`.

**Cost.** None.
