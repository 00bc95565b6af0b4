# A reply of S3 that is cut after its headers fails a sound deployment

**Found by** an independent trial of the store's protocol.

**How it showed.** An upload got 500, and a build failed with `USER_CODE`.

**Cause.** The SDK throws `UncheckedIOException` there, and does not repeat the request. A step blames the job for any exception but ours.

**Fix.** An interceptor waits for the body's first byte, inside the SDK's retries. `SdkFailures` and `EngineFiles` turn any other exception of a storage into `UNAVAILABLE`. See [verdicts](../verdicts.md).

**Test.** `S3StorageTest.aReplyThatIsCutAfterItsHeadersIsAskedForAgain` and `anyExceptionOfTheSdkIsAnOutage`.
