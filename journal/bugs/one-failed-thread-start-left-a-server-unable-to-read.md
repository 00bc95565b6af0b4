# One failed start of a thread left a server unable to read

**Found by** an independent trial on a machine that ran out of thread ids for a moment.

**How it showed.** The server answered 503, "its storage does not answer", to every read of the latest version until it was restarted.

**Cause.** `CoalescingReader` noted that a read was coming, and then failed to start it. All later callers joined that read. [The earlier fix](a-lone-server-stops-after-a-moment-without-threads.md) had looked at loops that an error ends, and not at marks that it leaves.
We read every start of a thread and every hand-over to a pool. These had the same order:

| where | after one failed start |
| --- | --- |
| `RunningConnector` | that source or sink never ran by itself |
| `Scheduler` | each `verify`, `explain` or export waited for the next such request |
| `WriteProbe` | the server never again took over from a leader that it could hear, but whose writes hung |
| `TaskThreads`, `LocalWorkflow` | tasks were lost, and their run waited for good |
| `Peers` | a client that failed to start stayed unusable |
| `CancelRequests` | the operation could not be cancelled from another process |
| `RecentVersion`, `CacheFolder`, `LongRounds`, `HelperThreads` | background work, or one helper, was lost |
| `Worker`, `ChildProcess` | a worker never counted as idle, or its process was left behind |
| `ParallelCalls`, `S3Writer` | calls went on after the failure, or a writer had dropped its buffer |

**Fix.** Work that is marked as under way starts once it can (`Daemons.patient`). Work that its caller waits for anyway is done by the caller (`Daemons.orHere`). A local task that gets no thread fails its stage, which waits for the other tasks.

**Tests.** Those that use `NoThreads`, for seven of these classes. The others were found by reading, and have no test of their own.
A real server under load, whose limit on threads fell to 1 for moments, kept answering 503 in two of three trials before the fix, and in none after it. That trial also found [a stall in Java itself](a-worker-stalls-if-its-collector-gets-no-thread.md).

**Cost.** None while threads start.
