# One job's library changes another job's time zone

**Found by** an independent trial of the known wrong answers. Its scripts `replaced-jobs-time-zone-reaches-its-successor.py` and `time-zone-of-an-old-releases-job-reaches-its-successor.py` show the same bug.

**How it showed.** A deployment failed, and the live job's dates had moved by a day. A new job was built in the zone that its predecessor had set.

**Cause.** The rule against the JVM's setters was checked only in a new job's own bytecode.

**Fix.** Every class of a job calls `JvmHooks` in place of the setters. A change of what the JDK reads has no effect, and refuses the job's deployment and its tasks. The job still loads, so a server accepts its batches and builds its successor.
Other properties go to a copy of the job's own, and a step's signature has the values that `define` left there. `JvmDefaults` undoes a change of zone or locale that got past the hooks, and fails the tasks that ran meanwhile.

**Test.** `SharedJvmTest`.

**Cost.** A live job whose library changes the zone, the locale or a property of the JDK's stops publishing, until the process is given that value or the job is replaced. Once any job has properties of its own, a job's `System.getProperty` walks the stack. Not measured.
