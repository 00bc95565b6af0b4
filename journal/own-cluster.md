# A team's own cluster

Until `e80d6dd2` DeltaForge ran on one release of Spark, took every free core for good, and could end a frozen leader's application only on a standalone master.
A team that has Spark has another release, usually on YARN or Kubernetes, and shares it. [The runner is now on Spark's public API](stock-spark.md). This page is about the rest.

## Sharing a class path with their Spark

The driver is our server, so it needs our libraries and the cluster's Spark in one process. With ours first, Spark 4.0.5 met a Jackson and a Netty that it cannot use.
Executors had the opposite problem: we sent them seven jars, and counted on their Spark for the rest, although no Spark has our readers of WARC and Brotli.

| option | verdict |
| --- | --- |
| their jars first, and ours after | not built. Our code would run on whichever Jackson, Parquet and ZooKeeper a cluster has, and every such mix would need all our tests |
| a class loader for Spark inside the driver | not built. It does nothing for executors, where Spark makes the class loaders |
| rename libraries in all of the product | not built. Every build, the demo's too, would pay for it, and stack traces would have odd names on a laptop |
| **one more jar, with renamed libraries, used only with `SPARK_HOME`** | chosen. The same jar serves the driver and the executors |

Libraries with native code cannot be renamed, so zstd, LZ4, Snappy and Netty are the cluster's. We guessed that their interfaces were stable enough.
The first build on Spark 4.0.5 failed, because its zstd lacks one constructor that we call. A test that runs a job finds only the calls that the job makes,
so `OwnSparkIT` now also resolves every call in our classes against each release's jars, and checks that no class is on both sides. That constructor is the only call that does not link.

## YARN

The standalone adapter starts its application first and ends rivals afterwards, since the master accepts an application that has no cores.
On YARN a frozen leader can fill the queue so that the next leader's ApplicationMaster never starts. In an earlier trial the next run failed after 93 s.
So the YARN adapter ends applications of the same name before it submits. In `YarnIT`, on a busy machine, the new leader had its application 16 s after it was elected, and published after 25 s.

Ending an application only frees room. A leader that wakes up cannot harm the store in either case, because it is the version log that decides who publishes.

Kubernetes got [its adapter](kubernetes.md) later, once we had a real API server to test against.

An application's name at first came from the store's id alone. An independent review found that a backup has the same id,
so that `verify COPY --spark yarn` ended the application of the original's server. The name now depends on the store's location too.

## Holding only what we use

| option | verdict |
| --- | --- |
| Spark's dynamic allocation | not built. It gives back whichever executors are idle, and the homes nearly always are. Its minimum keeps a number of executors, but not the same ones |
| the same, with a small cached RDD block on each home, which Spark spares | not built. It also needs shuffle tracking, and asks in doubling steps although we know a run's width before it starts |
| an application for each large run | not possible: a process can have only one Spark context |
| **`requestTotalExecutors` and `killExecutors`** | chosen. Both are developer API, and the same on all three cluster managers |

Three things had to change with it.

- **Borrowed executors cannot be homes.** Homes are chosen by rendezvous hashing among all workers, so every borrowed executor could have taken a lane, and left with it.
  Now the first executors to come are kept, and only they are hashed. The price is that a new leader does not get the old one's homes. In containers it would not have had their caches anyway.
- **A large run is cut for the executors that it will ask for,** and starts without them. If they never come, the homes do its tasks in waves.
- **Background work waits for its executors.** Cut for executors that a full cluster never grants, the tasks of a `verify` would queue on the homes in front of every run.

Executors leave the roster when we give them back, and not when Spark reports their end. On YARN that report came seconds later,
so a `verify` that began in between was cut for executors that were gone, and then listed them as lost.

The least number of homes is 32 on our own cluster, where the cores are there anyway. On a shared one it is 2.

We expected to hold far fewer core-hours than a rerun every 30 minutes uses. The arithmetic below says that with the default cache of 8 GiB we hold 3.5 times as many,
because the number of homes follows the size of the state and not the work. It takes caches of 32 GiB to come out ahead.
We did not make that the default on shared clusters. A container's disk is not ours to assume, and a quarter of the homes would each have four times the state
behind the same heap and lookup cache, which we have not measured.

This is calculated for 200 million pages (400 GB), from [the run on 253 workers](earlier-trials.md). It leaves out borrowed executors and the servers.

| | executors of one core | core-hours held in a day |
| --- | --- | --- |
| `cache.size` of 8 GiB | 128 | 3,072 |
| the same, with `executors.max` left at 100 | 100, and none to borrow | 2,400 |
| 32 GiB | 32 | 768 |
| 64 GiB | 16 | 384 |
| a plain Spark rerun every 30 minutes, at 66,000 core-seconds | | at least 880 |

### What asking costs

We ran `ff94f03d` on our launcher's standalone cluster: 16 virtual workers of 1 core and 4 GiB, one server of 2 cores, 3.2 million pages, 256 partitions, `homes=4` and `executors.max=16`.
A day changed 64,000 pages and came as one batch. The settings ran one after the other on the same machines, with a restart of the server between them. Virtual machines differ in speed, so compare only within this table.

| | a day, s | its tasks' core-s | a full run, s | its tasks' core-s |
| --- | --- | --- | --- | --- |
| asks: each run began soon after the 12 borrowed executors were given back | 27.7, 31.1, 30.4, 26.2 | 43 to 48 | 87.9, 81.8 | 515, 519 |
| holds: `executors.idle=1h`, after a full run and a day to warm up | 5.8, 5.6, 6.4, 6.2 | 23 to 24 | 61.8, 61.8 | 451, 440 |
| stays on the homes: `homes.runBytes=256m`, after two days to warm up | 11.7, 12.7, 12.4 | 23 to 25 | | |

Asking added 23 s to both. Every full run left the digests as they were. Most of a day's extra time was in the map, which took 15 to 22 s in place of 1 to 2, and whose slowest task took 14 to 19 s.
So little of it is the wait for the cluster: the tasks are slow on executors that are new. Held executors need warming too. The first full run after the restart took 79.6 s, and the first day after that 12.4 s.

**For a day of this size, borrowing is a loss.** It took 2.4 times as long as staying on the homes. The threshold of 16 MiB for each core of the homes is the same as on our own cluster, where the other executors are already running.
At 12 s for 32 MB a core, the homes would win up to about 80 MB a core, but we measured only the one size and have not changed the default.

The homes win only while their caches are warm. The first day after the last restart came before they had fetched the state. It stayed on them, read 3.7 GB and took 97 s.

## What left the HDFS client

HDFS storage is now the module `store-hdfs`, which does not depend on Spark. Three ways of choosing DataNodes went in `75804fe6`:

| mechanism | what had been measured |
| --- | --- |
| small files kept to a few pipelines, and uploads sent to the homes | [no difference on 125 workers](upload-bursts.md#where-the-files-go) |
| all blocks of a file on the pipeline of its first | never by itself. [Together with hedged reads and pieces](full-runs.md), a full run on missing links took 41.1 and 34.7 s, against 35.9 before |
| a writer keeps to a pipeline that has just won | 38.4 s in the same table |

Hedged reads and hedged writes have shown no gain by themselves either, but were only tried on eight workers of one machine. `afe87082` gives each a switch, so that they can be measured on real ones.
With both off, the tests of synced replicas, of damage and of a deposed NameNode pass. Two tests of a NameNode that has lost its journal do not:
the write is refused, which is safe, but they expect it to succeed, and it is the twin that repeats it. Whoever removes hedged writes must keep a plain retry.

## Advice that followed

On your Spark, DeltaForge is one jar, `lib/shaded/deltaforge-shaded.jar`, in which Jackson, Parquet, Jetty and others are renamed.
Hadoop's client, Netty, zstd, LZ4 and Snappy are your Spark's. Your job sees only its own jars, our API and the JDK, so its Guava wins over the cluster's.

YARN copies our jar once to each machine. Elsewhere each executor fetches the jar from the driver, so on a large cluster put it in `spark.executor.extraClassPath`, and set `spark.deltaforge.ship=false`.
A job's jars come from the store. On HDFS they get √n replicas for n workers, on at most half of the DataNodes.

**Borrowed executors start cold,** so a run of middling size [can end sooner without them](own-cluster.md#what-asking-costs). If your batches have about 32 MB for each core of the preferred workers, raise `preferredWorkers.runBytes`.
If large runs come often, raise `executors.idle`.

- A server's `verify` and the build of a new job also borrow executors, and wait up to 30 s for them.
- A new leader gets other executors, so its small runs are several times slower until their caches are warm.
- A standalone master first gives a new application every free core up to `spark.cores.max`, and we return the surplus after `executors.idle`. Set `spark.executor.cores`, or an executor takes a whole worker.

- The shuffle plug-in is off. Without it, a standalone worker keeps a dead executor's shuffle files until the application ends.
- To end a frozen leader's application on YARN, all servers must run as the same user, or be allowed to kill each other's applications.
- Spark's event log is off, unless you set `spark.deltaforge.eventLog`.
- We set `spark.executor.defaultJavaOptions`. With your own value, small runs cost more.
- Standalone workers on one machine need addresses of their own, because Spark puts no speculative attempt on the same host.
