# A double was rounded to a float until the cutover

**Found by** independent trials of the known losses and wrong answers (also as `numbers-are-rounded-while-a-wider-job-builds`).

**How it showed.** A job widened a `float`. 1234567.89, sent while it was built, was 1234567.875 for good.

**Cause.** The schema for both jobs kept the narrower type, which refuses other numbers but rounds these. To refuse them would refuse 0.1.

**Fix.** That schema version keeps the double, and has a *limit*: the same schema with the float. The limit decides which jobs may be deployed, and refuses numbers beyond a float's range. The old job reads the double rounded. Files that were staged with the float must be staged again.

**Test.** `SchemaChangesTest.aDoubleIsKeptWhileTheOldJobStillReadsAFloat`.

**Cost.** The saved schemas have a new field in that case, which earlier releases do not know. The old job's float is rounded twice, and so in rare cases differs in its last bit from the line parsed as a float.
