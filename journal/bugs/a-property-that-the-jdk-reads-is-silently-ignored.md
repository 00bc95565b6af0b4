# A property that the JDK reads is silently ignored

**Found by** an independent attack on the fix that [keeps a job's properties to itself](library-changes-the-live-jobs-time-zone.md).

**How it showed.** A library set `entityExpansionLimit`. The JDK kept its limit, and a sound record was published as a failure.

**Cause.** The list of the JDK's properties lacked those without a prefix, and some prefixes.

**Fix.** They are added, and any name in lower camel case without a dot counts as the JDK's. It is still a list, and may lack others.

**Test.** `SharedJvmTest.aLibraryMayNotChangeWhatTheJdkReads`.

**Cost.** A library's own property of that form has to be given to the process.
