# One stalled put to S3 stopped all versions

**Found by** an independent trial of the store's protocol.

**How it showed.** One connection stopped taking the bytes of a part. The run waited for good, with no retry and no failure.

**Cause.** A socket's timeout covers only reads.

**Fix.** `WriteTimeouts` aborts a try whose body has not moved for 20 s, and the SDK makes another. See [deadlines](../deadlines.md).

**Test.** `StalledPutIT`.

**Cost.** One timer for each put.
