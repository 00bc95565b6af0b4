# A new leader: four waits, one after another

**Partly replaced** by [Pairs of workers, in place of a standby](worker-pairs.md).

When the leading server was killed in a run, the batch waited 52 s longer than usual on 994 workers, and 43 s on 253. The limit is 30 s.
A new leader starts a new Spark application, so every executor is a new JVM on a machine with one core.

## Where the time went

We used four workers, each pinned to one core and with [the archive of classes](cold-workers.md#an-archive-of-classes), and three more cores for all other daemons.
The store had 100,000 pages. A run changed 1,900 of them, which gives each lane three quarters of the changes that it has in a tick on 994 workers.
The leader was killed 0.2 s into a run. Other work kept the machine busy, so each cell has the range of three trials. A warm run takes about 1.5 s.

| seconds | before (`dd1fe54`) | now, without the rehearsal | now |
| --- | --- | --- | --- |
| until another server is elected | 4.3 to 4.4 | 0.3 to 0.6 | 0.3 to 0.4 |
| until its driver has executors launched | 1.9 to 3.6 | 1.4 to 2.8 | 0.5 to 0.8 |
| until they are ready | 4.1 to 5.0 | 2.6 to 2.8 | 2.3 to 2.7 |
| the first run | 7.3 to 8.2 | 5.2 to 6.7 | 5.0 to 5.5 |
| **from the kill until the batch is published** | **18.0 to 20.7** | **10.0 to 12.2** | **8.1 to 9.1** |
| an executor's core-seconds until then | 7.5 to 9.0 | 5.1 to 5.9 | 4.7 to 6.1 |

On 994 workers the extra wait then came to [32 to 37 s](thousand.md#a-killed-leader).

## Noticing a killed leader

ZooKeeper ends a session after 4 s of silence, even when the connection was closed. Now each follower keeps an idle connection to the leader's HTTP port.
If that is closed and the next one is refused, the follower deletes the leader's node in the election. A port that was never reachable proves nothing, since
the leader may advertise an address that only it can use. A firewall that starts to reject connections looks like a death, so a leader also watches its own node, and steps down when that is gone.
The store's commits never relied on there being one leader.

We did not shorten the session, because every long pause of a healthy leader would then cost all executors. A frozen leader or a lost machine still takes 4 s.

## The compiler's thresholds

We expected the classes to be at fault, but the archive already held 89% of those that an executor's start loads, and nearly all the rest are generated at run time. Half of a new executor's time went to its compilers.
To make [warm ticks cheaper](spark-tick.md), we had divided the compile thresholds of Spark's, Hadoop's, Scala's and Netty's code by 100. So the quick compiler compiled nearly every method
that Spark's start calls, on the one core that the start needs. These trials had runs of about 50 changed pages:

| thresholds of that code | an executor's core-s until the first run ends | of which the quick compiler | for ticks 1 to 10 | for ticks 31 to 50 |
| --- | --- | --- | --- | --- |
| divided by 100, as before | 6.2 | 2.4 | 4.0 | 2.9 |
| divided by 10 | 4.9 | 1.5 | 4.2 | 2.9 |
| **Java's own** | 4.0 | 1.0 | 3.5 | 3.2 |

We chose Java's own. A warm tick costs a home about 0.02 core-seconds more, which is 2 in the 500 that a tick may cost on 994 workers, while the start is on the path of the new leader's first run.
We also tried giving the optimizing compiler its list of classes to skip on the command line, and not once our plug-in has started. That saved 0.5 core-seconds at the start with the old thresholds,
and 0.2 with those divided by 10. It needs a file on every worker, so we left it.

## Waiting for the homes only

A new application waited for every live worker's executor, and up to 10 s after the latest for one that never came. Among 994 machines there is usually such a one. A tick needs only 125 of them,
but which 125 depends on the names of all workers, and a name included the cache folder, which only the executor could tell.

Now a worker that is alone on its host is hashed by the host, which Spark's master knows. The roster counts each such worker as away until its executor comes, so the homes are right from the start.
The other choice was to save the list of workers in the store. That would be one more file that can be out of date, and we did not build it.

On six workers with one home, one other worker was frozen as the leader was killed. From the election until the new leader was ready took 12.4 s before and 6.5 s now, once each, without the archive, and with the
other changes of this page included. The home stayed the same. `RosterTest` checks that for 994 workers.

A large run may now start while other executors are still on their way. For 30 s those count as present when the run is cut into lanes, or it would stay on the homes to its end.

## A rehearsal

A follower starts a Spark inside its own process, runs three stages of empty tasks, and stops it. It listens only on the loopback address. That took 6 s on the busy machine, once in the life of the process. A server that is elected meanwhile waits for it to end.

The first version made the follower unable to lead at all. In local mode Spark makes up a secret and keeps it in the process's Hadoop credentials, where it won over the cluster's secret, so the masters refused the driver.
The rehearsal now puts the right secret back. Turning authentication off for it would have opened an unprotected port.

## Not built

- **Warming the job while executors wait.** The slowest home has no time to spare, and a stage waits for the slowest.
- **A spare executor, started and warmed in advance.** Only this would remove most of the remaining 7 s. It needs a second JVM on a machine of 4 GiB, and a way to hand it to a new driver, which Spark does not have.
