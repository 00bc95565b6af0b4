# A captured client's trust store kept the old answers

**Found by** an independent trial of the known limits.

**How it showed.** A costly map's `HttpClient` got an `SSLContext`. `deploy` asked nothing, and the table kept "untrusted".

**Cause.** Only its redirects and version were hashed.

**Fix.** Its timeout is hashed too. With TLS settings of its own, all of `define` counts.

**Test.** `FunctionSignatureTest.theseEditsCount`.
