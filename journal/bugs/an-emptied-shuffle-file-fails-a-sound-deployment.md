# An emptied shuffle file failed a sound deployment

**Found by** an independent attack on [the checksums of the shuffle](flipped-partition-in-the-shuffle-is-published.md).

**How it showed.** Without the plug-in, a shuffle file was cut to nothing, and the deployment was `failed` with `AUDIT_FAILED`. No wrong row was published.

**Cause.** A compressed stream that ends between two frames passes, and nothing covers the index. Only the audit notices, and its refusal blames the job.

**Fix.** On Spark a refusal of the audit makes the run start again, and is reported only the third time.

**Test.** `DamageTest.whereBlocksMayVanishARefusalOfTheAuditCountsOnlyIfItRecurs`.

**Cost.** On Spark, a run that the audit rightly refuses is made three times.
