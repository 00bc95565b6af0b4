# A job gets no content type for files that Java knows

**Found by** an independent trial of changing a job.

**How it showed.** `Files.probeContentType` gave null for `.epub`.

**Cause.** The guard hid the machine's `mime.types`, which left only the JDK's short table.

**Fix.** The guard asks the job's own detectors, then a fixed copy of Debian's table, then the JDK's. To refuse an unknown ending instead would have stopped runs for sound records.
At first it matched endings in any case, and kept the table's capitals. A comparison with plain Java differed for 1,677 of 7,700 names, so it now matches exactly and answers in lower case, as the JDK does.

**Test.** `PlainJavaTest.aStepGetsWhatPlainJavaGives`.

**Cost.** Where the two tables differ, a job gets another type than under 0.3.0.
