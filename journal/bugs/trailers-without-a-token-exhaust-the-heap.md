# Trailers without a token exhausted the heap

**Found by** an independent trial of reading and access.

**How it showed.** About 90 idle connections, each after a chunked body with a trailer of 8 MB, ended a server of 1 GB.

**Cause.** The limit on long requests looked only at the header, and a connection kept its parser's buffer.

**Fix.** A trailer of over 32 KiB ends its request and its connection, and no trailer field is kept.

**Test.** `RequestHeadersTest.aLongTrailerEndsItsRequest`.

**Cost.** None. No route reads a trailer.
