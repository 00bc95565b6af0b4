# A lost worker and a new leader: both were one cold lane

**Partly replaced** by [Pairs of workers, in place of a standby](worker-pairs.md).

On [253 workers](after-253.md#on-253-workers-again) a worker lost mid-run cost 69 s, and a new leader's first run took 93 s. The limit is 60.
We had blamed the dead DataNode for the first, and cold JVMs for the second. That run's own meters and stage times say otherwise.

| run, on 253 workers | wall | the stages' median tasks, summed | the stage of the sums: median | slowest |
| --- | --- | --- | --- | --- |
| a calm tick | 8.4 s | 3.4 s | 0.5 s | 1.1 s |
| a worker lost | 55.5 s | 5.4 s | 0.5 s | 18.9 s |
| the run after that | 31.5 s | 3.2 s | 0.4 s | 15.4 s |
| a new leader's first | 93.0 s | 12.6 s | 2.3 s | 29.1 s |

After the loss, one machine was over half busy for 80 s while nearly all the others idled. It had been a spare, so its JVM was cold as well as
its cache. A tick reads about 110 MB a lane, and the second run still missed nearly as long as the first.

With the new leader, cold JVMs explain the medians, but half of the run was spent waiting for a few lanes. A worker had been destroyed earlier. The new leader had never heard
of it, so its matching moved some lanes; and 1% of attempts were failing, whose retries [left home](after-253.md) then. We cannot tell those two apart.
The executors took some 20 s to start, but something else, we think the crawl's generator, was using half of each core.

## Understudies

| option | |
| --- | --- |
| read ahead, or fetch segments whole | the stand-in's core was over half busy already, so we expected less than a halving. Not built |
| put a replica on the stand-in's DataNode | saves the network, but not the DataNode's work on that same core. Not built |
| spread the lost lane over eight workers | needs uneven lanes throughout the engine, and cannot help the run under way. Not built |
| keep a second copy warm | chosen |

The worker of the next lane keeps a lane's derived state in reserve, and stands in even if a spare is idle: two warm tasks take a second, and one cold task twenty.
Its host is the task's second choice, so twins go there, and so do tasks whose home is silent but not yet given up. While a worker is away, those who would get other lanes
if it were forgotten fetch these too. That is for a new leader, and for the end of the five minutes.

Seven workers, each on one core behind a link of 200 Mbit/s, with 100,000 pages each: an eighth of the real density. One executor and its Spark worker were frozen just
before a tick. The same build ran with and without understudies, twice each, on a shared machine. A calm run took 1.4 to 1.6 s.

| | that run | its slowest task of the sums | the next run | the median cache |
| --- | --- | --- | --- | --- |
| without | 10.9 and 11.7 s | 2.6 and 2.5 s | 2.6 and 2.7 s | 257 MB |
| with | 7.1 and 5.6 s | 0.2 and 0.2 s | 2.0 and 1.7 s | 409 MB |

What is left is mostly the 5 s before an executor is given up, in which each stage waits a second for it. A whole machine that vanished mid-run, DataNode and all,
made runs of 12.2 s before and 12.6 s after, once each. They were struck in different stages, and in the second a task of the maps took 5 s, we presume in a write through the dead DataNode.
With seven DataNodes, many writes meet it.

**The price.** Caches are 60% larger, and every merged file of state crosses the network once more. We did not measure that in core-seconds. After a build the reserves take some ticks
to fill, and a loss before then costs what it did. A large incremental run waits for its understudy's two shares, unless an idle core takes one.

## Waiting for the slowest executor

A new application gave up waiting 3 s after the latest executor had come. Machines differ by a factor of two and a start takes 10 s, so a run might begin with too few,
and cut other lanes. We did not see it happen. Now the next executor gets as long as the first took, up to 10 s, and workers that the master knows to be dead are not waited for.

## An archive of classes

Of a new executor's 14 core-seconds, up to the end of its first tick, 4.5 were the quick compiler's, 2 the optimizing one's, 3 its main thread's and 2.6 the tasks'.
On the same seven workers, with the leading server killed:

| | an executor's core-s | from the kill until a new batch is seen | the run |
| --- | --- | --- | --- |
| before, twice | 10.3 to 14.7 | 21.4 and 21.6 s | 8.3 and 7.6 s |
| with the archive, once, 20 minutes later | 8.8 to 10.0 | 17.1 s | 6.5 s |

The archive takes 80 MB, and 25 s to make. It is made before a worker first starts, from a list that we keep, because an executor that wrote its own would do so beside its tasks.
To renew the list, give executors `-XX:DumpLoadedClassList=FILE` and run a few ticks. Java refuses an archive if a folder with files precedes the jars, so Hadoop's settings moved to the end of the class path.

**Not done.** A new leader still forgets who is away. If too few cores are left for the old lanes, it cuts new ones at once, and half of every cache is cold: 16 workers less one paid 75 s for that.
What all this did on 253 workers is [in another note](after-253.md#on-253-workers-again).
