# A record that filled the heap inside the JDK froze the server

**Found by** an independent trial of jobs' code.

**How it showed.** A map collected an endless stream into a `LinkedList`. About every second run, the server then answered nothing for 30 s or more.

**Cause.** The JDK's loop does not look at the headroom. The watchdog judged a record only after a full collection, but the first one can already leave no room: the parallel collector moves the survivors into eden. The watchdog then paid a full collection for every few bytes of its stack traces.

**Fix.** A record that has allocated an eighth of the heap is followed by a thread that allocates nothing (`Suspect`). After any collection that leaves the heap crowded, that thread suspends the task, collects the whole heap, and resumes it once the watchdog has looked, or after a second. Two simpler tries failed. To free a reserve does not help, as survivors take its place. To hold the task only after a full collection is too late.

**Test.** The script of this name, whose longest silence went from over 40 s to under 3 s. `SuspectTest` holds that a task is held and let go.

**Cost.** Such a record may pay for six more full collections. Since Java 20 no thread can be suspended, or stopped. A record that fills the heap before the watchdog's second sample is not followed.

**Still open on an overloaded machine.** With a load of 65 to 120 on 32 cores, the script met a silence of over 20 s in 7 of 11 runs, and in 3 of 7 on `e6e3e644`. In two logs of the collector, the heap filled within about 20 ms of a full collection, so the thread that follows the record probably gets a core too late.
A trial that looked every millisecond, and held the task before that collection, passed 4 of 4 runs. But the load had fallen, and the unchanged code passed both runs beside it, so the trial showed nothing and was not kept.

Thread dumps then showed why a late watchdog stays late. Once the heap is full, each allocation queues for the heap's lock, which is unfair, and so do `Runtime.freeMemory` and `System.gc`. That goes on for about 40 full collections.
Three tries of a last resort, with its threads starved like the watchdog and a load of 60 to 170, were not kept:

| try | longest silence of each store, in seconds |
| --- | --- |
| A thread that exists beforehand stops the record, without a look at its stack | 12, 30, 30, 20 |
| It also takes no lock and allocates nothing, by throwing a ready-made error through `Thread.stop0` | 23, 28, 17, 8, 37, 11 |
| It also resumes a task that `Suspect` holds | 5, 30, 2, 14, 2 |

The likely reason is that the task itself waits for that lock inside the JVM, where no stop reaches it. To end the process would bound the silence, but would also end servers that recover.
