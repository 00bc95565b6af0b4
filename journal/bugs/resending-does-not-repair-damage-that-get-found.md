# Resending did not repair damage that `get` had found

**Found by** an independent trial of the repair of damaged bodies.

**How it showed.** The error advised to send the record again, and that record was dropped as unchanged.

**Cause.** Neither a read of one record nor the sampled check set the flag for damaged bodies.

**Fix.** Both set it. The advice now begins with `verify`, which covers any reader that cannot set it.

**Test.** `BlobsTest.recordsThatAreSentAgainReplaceTheirDamagedBodies` and `soAreRecordsWhoseDamageOnlyTheSampledCheckHasMet`.

**Cost.** None.
