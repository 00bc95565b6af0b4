# A quarantined record was printed without its order value

**Found by** an independent trial of the core.

**How it showed.** `submit` refused the line that `quarantined KEY` had printed, and nothing else showed the value.

**Cause.** Only the record's own fields were rendered.

**Fix.** The line has its key's value, as an export's does.

It also takes the place of the null that an earlier record has, once a job declares the order field.

**Test.** `LiveFieldsTest.aQuarantinedRecordIsPrintedWithItsOrderValue`, and the one that ends in `OnceAJobDeclaresThat`.
