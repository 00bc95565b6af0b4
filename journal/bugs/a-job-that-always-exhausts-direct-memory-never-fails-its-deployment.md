# A job that always exhausted direct memory never failed its deployment

**Found by** an independent trial of [the rule on verdicts](../verdicts.md), which had caused it.

**How it showed.** A new job asked for a direct buffer of 2 GB. Every later run tried to build it, and exited with 1.

**Cause.** Any lack of direct memory counted as the machine's fault.

**Fix.** `DirectMemory` counts the buffers that each load of a job holds. The job is at fault if those and the refused one exceed 40% of the JVM's limit.

**Test.** `MachineFaultsTest.aJobThatExhaustsDirectMemoryEndsItsDeployment`.

**Cost.** A weak reference for each of a job's direct buffers.
