# A source's warnings showed URLs to any reader

**Found by** a check of the documents against a running server.

**How it showed.** With the read token, `status` and `/v1/sources` gave the URL of a failed fetch, which no table publishes.

**Cause.** The warnings were added to the status after `Redaction` was written. No release had them.

**Fix.** Other tokens than the admin's learn only that there are warnings.

**Test.** `KeptInputAccessTest`.

**Cost.** None.
