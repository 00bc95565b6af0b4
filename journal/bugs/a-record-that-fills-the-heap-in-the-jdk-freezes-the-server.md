# A record that filled the heap inside the JDK froze the server

**Found by** an independent trial of jobs' code.

**How it showed.** A map collected an endless stream into a `LinkedList`. About every second run, the server then answered nothing for 30 s or more.

**Cause.** The JDK's loop does not look at the headroom. The watchdog judged a record only after a full collection, but the first one can already leave no room: the parallel collector moves the survivors into eden. The watchdog then paid a full collection for every few bytes of its stack traces.

**Fix.** A record that has allocated an eighth of the heap is followed by a thread that allocates nothing (`Suspect`). After any collection that leaves the heap crowded, that thread suspends the task, collects the whole heap, and resumes it once the watchdog has looked, or after a second. Two simpler tries failed. To free a reserve does not help, as survivors take its place. To hold the task only after a full collection is too late.

**Test.** The script of this name, whose longest silence went from over 40 s to under 3 s. `SuspectTest` holds that a task is held and let go.

**Cost.** Such a record may pay for six more full collections. Since Java 20 no thread can be suspended, or stopped. A record that fills the heap before the watchdog's second sample is not followed.
