# A record that fills the heap leaves a server half dead

**Found by** `PoisonRecordIT`, which failed now and then, and an independent trial of the known hangs.

**How it showed.** After a record had exhausted the heap, some connections never got an answer, although the process lived. More rarely, the run failed with "Out of memory in step …", and its status named no record.

**Cause.** The `OutOfMemoryError` struck whichever thread allocated next, such as one of Jetty's selectors, which does not survive it.
The second failure has another cause. A record is blamed only if the heap has room after `System.gc()`, and Java 17 skips that collection while any thread's native code holds an array, as it does to inflate a class.
The record's garbage was then taken for a leak. We forced this, and got the very message and status of the failed test; we did not catch it again unforced, in 720 runs.

**Fix.** `Headroom` holds 8 to 32 MB by a soft reference, which the JVM clears before it throws the error. The job's classes are rewritten to look at that reference after each allocation, and in each turn of a loop that makes calls.
If it is gone and twice as much cannot be had, the job's thread gets the error, and the others go on in the freed room. `Heap.hasRoom` asks again until a collection has really happened.
A record that had filled the heap before the watchdog's first sample is now also named when the collector thrashes.
One call of the JDK can still use up the headroom. For that case `HealingConnector` gives new connections only to a selector that answers, and starts another if none does; and the thread that looks for deployments outlives the error.

**Test.** `FullHeapIT`, for both causes, and `HealingConnectorTest`.

**Cost.** A job has a thirty-second less of the heap, and at most 32 MB. Every class of a job is parsed as it loads, and each allocation reads one more reference. Neither was measured.
