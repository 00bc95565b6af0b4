# A job with direct buffers failed every tick on the workers

**Found by** an independent trial of the fixes.

**How it showed.** A map needed a direct buffer of 400 MB. That fitted Spark's JVM, but every small run failed.

**Cause.** Direct memory is limited to the heap's size, and `Handover` knew only the heap's errors.

**Fix.** Spark takes such a run too.

**Test.** `HandoverTest.theRunStartsAgainOnSparkAndBlamesNoRecord`.
