# A quarantined record was printed without its order value

**Found by** an independent trial of the core.

**How it showed.** `submit` refused the line that `quarantined KEY` had printed, and nothing else showed the value.

**Cause.** Only the record's own fields were rendered.

**Fix.** The line has its key's value, as an export's does.

**Still open.** Once a job declares the order field, even in a preview, an earlier record is printed with a null there. An export adds a delete for that, but this is one line. A second test is expected to fail.

**Test.** `LiveFieldsTest.aQuarantinedRecordIsPrintedWithItsOrderValue`.
