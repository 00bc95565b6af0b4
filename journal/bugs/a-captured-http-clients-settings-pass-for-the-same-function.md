# A captured HTTP client's settings pass for the same function

**Found by** an independent trial of changing a job.

**How it showed.** A client was made to follow redirects under the old label, and one table had both 301 and 200.

**Cause.** A client counted as having no say in an answer.

**Fix.** Its redirect policy and version are hashed. With a proxy, cookies or an authenticator, all of `define` counts.

**Test.** `FunctionSignatureTest.theseEditsCount`.

**Cost.** The next deployment of a job with such a client may ask about its answers once.
