# One error within a request closed the S3 client for good

**Found by** an independent review, which read the client for the cause of [a stall](../clients-record.md#results).

**How it showed.** Only in its test. After one `OutOfMemoryError` within a request, every later request of that process failed with "the client threw java.lang.IllegalStateException". Nothing was lost.
Our launcher's daemons end when their heap is full, but a lone server goes on, and would have used its bucket no more until it was restarted.

**Cause.** Apache's HTTP client answers any `Error` by closing its connection pool, and a process has one client.

**Fix.** `RenewingHttpClient` makes another client after such an error. The SDK gives no way to hand in a pool that ignores the closing.

**Test.** `ClientsTest.aClientOutlivesAnErrorWithinOneRequest`.

**Cost.** One uncontended lock for each request.
