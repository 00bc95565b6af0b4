# When the pairs cannot finish a run, Spark takes it

## The problem

Trials found four bugs with one root: the pairs judged records, and had nowhere to go when they failed.
They have half the heap of a build, so [a sound job's ticks were quarantined](bugs/a-job-that-fits-the-executors-heap-has-its-ticks-quarantined.md). They cannot tell [a reset link from a death](bugs/resets-of-a-link-quarantine-a-sound-record.md). To name one record costs six deaths, and [a small cluster has three workers](bugs/a-run-fails-once-a-record-has-ended-all-workers.md). And [two bad partners](bugs/two-partners-without-a-route-to-the-store-stop-all-versions.md) used up every try.

## The options

None but the last was built, so the others have no numbers.

| option | why not |
| --- | --- |
| Greet with a process's id, and count a death once another id answers | Under `cluster up` nothing restarts a worker, so no death would ever be known. A search would still end six processes that take uploads |
| Give ingest processes the executors' heap | Two heaps of 2 GB do not fit beside a DataNode on 4 GB, and an operator may start `ingest` with any heap |
| Hand over for a fixed time | With half-hourly ticks any short time has passed, and a long search outlasts it |
| **Hand over, for a number of versions** | chosen |

## The decision

`Handover` sees whatever ends a stage on the pairs. If Spark might do better, the run starts again there, with the same shards, and that start does not count among its three. Spark keeps the runs until it has published one version, and twice as many each time that the pairs then fail at once, up to 256. If Spark cannot start, the run fails with both causes, and the next one tries the pairs.

The pairs no longer count deaths. So `WorkerPool`'s names of connections went, with the wait for a replacement and the rule that no map is hedged after a death. `WorkerChoice` is the one place that picks a worker, and `Standing` has all that it goes by.

Three traps showed on reading:

- A leader that is cut off from its workers would wait for executors that cannot reach it either, and [give way late](bugs/a-leader-that-no-executor-reaches-gives-way-late.md). So if no worker answers and none was lost, it first lets another server lead, as often as `ExecutorWatchdog` allows: once in ten minutes.
- A leader that has been replaced loses its workers too. If it started Spark at once, it would end its successor's application. So it waits 2 s, in which it learns of the new term.
- Where the executors hold the workers, a record may have ended them all, and Spark's driver has counted no death. It would give up after 15 s, as in [an older bug](bugs/a-killing-record-is-never-quarantined-if-pods-start-slowly.md). So a handover tells it to wait.

## The cost

A tick that loses two workers under one task, or loses blocks twice, now waits for Spark to start. Before, it had one more try on the pairs, and then failed. A record that kills still ends two resident workers, and one that loops ends the owner and its partner. Where the executors hold the workers, a record that kills now costs eight of them, and not six, so the script of that older bug allows exactly eight.
