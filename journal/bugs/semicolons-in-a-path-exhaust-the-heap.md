# Semicolons in a path exhausted the heap

**Found by** an independent trial of the limits on requests.

**How it showed.** Four requests for `/;a;a;a…` of 8 MB, with no token, silenced a server of 512 MB.

**Cause.** Jetty splits a path's parameters before any route sees it.

**Fix.** A path of over 32 KiB gets 414. Only the query may be longer.

**Test.** `RequestHeadersTest.onlyTheQueryOfAUrlMayBeLong`. `ProblemsTest` expected 404 for a path of 1 MiB. It now expects 414 for that, 404 for 30,000 bytes, and a short answer to both.

**Cost.** None.
