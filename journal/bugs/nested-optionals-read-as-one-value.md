# An `Optional` in an `Optional` was shown as one value

**Found by** an independent trial of the known wrong answers.

**How it showed.** Two groups, without a partner and with a partner that has no value, were both shown under `null`.

**Cause.** JSON and Parquet have one null for both.

**Fix.** `Pipeline.output` refuses the type, and says to put a record between the two. Inputs and steps may still use it, as nothing is lost there.

**Test.** `PipelineTest.aTableCannotShowAnOptionalInAnOptional`.

**Cost.** A job with such a table must be changed and deployed.
