# Many query parameters exhausted the heap

**Found by** an independent trial of the limits on requests.

**How it showed.** Four reads, each with 1.2 million different parameters, gave a server of 384 MB an `OutOfMemoryError`.

**Cause.** Each name became a map entry and a list, some 200 bytes for 6 sent, before unknown names were looked for.

**Fix.** The decoder stops at 100,000 parameters, or at 100 different names, with a 400 that says so.

**Test.** `RequestHeadersTest.aQueryHasALimitedNumberOfParameters`.

**Cost.** A batch from the inbox can name at most 100,000 paths. Name their folder instead.
