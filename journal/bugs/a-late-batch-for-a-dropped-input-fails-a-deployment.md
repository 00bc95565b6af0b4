# A late batch for a dropped input failed a deployment

**Found by** reading the code, in an independent trial of the core.

**How it showed.** In a test, a batch came for an input that the new job drops, just as `run` began to build it. The build failed with `BAD_USAGE`, which ends a deployment.

**Cause.** Whether the build could take the pending batches was decided on an earlier reading of the log.

**Fix.** The build decides that on the very batches that it would take.

**Test.** `DroppedInputTest`.

**Cost.** None.
