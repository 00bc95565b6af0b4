# A header could override the method

**Found by** an independent trial of the clients.

**How it showed.** `GET /v1/runs` with `X-HTTP-Method-Override: POST` started a run. Tokens still applied, but a proxy that lets only `GET` through did not.

**Cause.** Javalin obeys that header.

**Fix.** The parser drops it.

**Test.** `RequestHeadersTest.aHeaderCannotChangeTheMethod`.

**Cost.** None.
