# A resource's URL opens the wrong file or none

**Found by** an independent trial of changing a job.

**How it showed.** `new URL(resource, "other.txt")` read the first resource again, and an XML schema could not be loaded by its URL.

**Cause.** The handler ignored its URL, and the JDK did not know the protocol.

**Fix.** Resources have `jar:file:` URLs. See [real jars](../real-jars.md).

**Test.** `PlainJavaTest.aStepGetsWhatPlainJavaGives`.

**Cost.** To open a derived URL counts as opening the jar.
