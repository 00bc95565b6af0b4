# A bad escape in a path got 500

**Found by** an independent trial of the fixes.

**How it showed.** `GET /v1/inputs/c;w%l/splits/0` got 500.

**Cause.** Jetty does not check what follows a semicolon, and Javalin then fails to decode it.

**Fix.** The parser refuses such a path with 400.

**Test.** `RequestHeadersTest.aBadEscapeAfterASemicolonIsRefused`.

**Cost.** None.
