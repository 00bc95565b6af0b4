# Python cannot send an infinite float

**Found by** an independent trial of reading and the clients.

**How it showed.** One NaN or infinity refused its batch as not JSON.

**Cause.** The word went without quotes.

**Fix.** It is quoted where the input has a `float` or a `double`. Quoting it everywhere would turn pandas' missing text into the word NaN.

**Test.** `PythonClientCasesIT.aFloatNeedNotBeFiniteButNeverBecomesAText`.

**Cost.** `GET /v1/inputs?fields=true` gives the fields, and such a batch asks for them.
