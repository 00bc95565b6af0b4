# Tiny header fields without a token exhausted the heap

**Found by** an independent trial of reading and access.

**How it showed.** Four unfinished requests of 8 MB of `a:b` lines, or 1,500 of 32 KB, ended a server of 768 MB.

**Cause.** Bytes were counted, but a parsed field takes about 135 however short it is.

**Fix.** A request may have 128 fields of 32 KiB in all, and gets 431 beyond that. Only its URL may be longer.

**Test.** `RequestHeadersTest.headerFieldsAreLimitedInNumberAndSize`.

**Cost.** A proxy or a browser that sends more is refused.
