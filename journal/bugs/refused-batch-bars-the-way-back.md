# A refused batch barred the way back

**Found by** an independent trial of changing a job.

**How it showed.** A job that widened a field went live, and refused its first batch. The old job could then never be deployed again.

**Cause.** A batch saves the schema version for after the cutover before it is parsed, and the live job's own version was never retired.

**Fix.** `deploy` retires that version too, by the same protocol, if no batch was written in it and the new job could not read it.

**Test.** `InputChecksTest.aRefusedBatchDoesNotBarTheWayBack`.

**Cost.** None.
