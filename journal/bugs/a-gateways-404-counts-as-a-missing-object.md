# A gateway's 404 counted as a missing object

**Found by** an independent trial of stores in a bucket.

**How it showed.** A gateway answered every request with 404 for three seconds, just after a commit's put. The server concluded that its store was gone, and ended.

**Cause.** The answer to a HEAD has no body, so any 404 meant that the object was missing.

**Fix.** A 404 counts if it has S3's request id. Otherwise a listing must confirm it, and that fails during such an outage.

**Test.** `S3Contract.aGatewaysOwn404IsAnOutageAndNoMissingFile`.

**Cost.** On a server that sends no `x-amz-request-id`, a look for a missing object takes two requests.
