# One runner on stock Spark, and the rest as a plug-in

## The problem

At `e80d6dd2` the `spark` module had 10,273 lines, imported 91 Spark types, and did not compile against Spark 4.0 or 4.1. It had replaced Spark's shuffle writer and reader, its
broadcasts and its handling of failed tasks. No team could run it on the cluster that it had.

A crude rival on Spark's public API showed what all that gained. Both ran on the same 64 virtual workers of 1 core, with 12.8 million pages, 2,000 partitions and 16 homes.
Each cell is one run, and all digests were equal. The rival also used Hadoop's own streams, so the trial does not tell which mechanism brings the gain.

| | `e80d6dd2` | stock Spark |
| --- | --- | --- |
| the build: seconds; core-seconds | 129; 4,601 | 114; 4,515 |
| a tick: p99 freshness in seconds; core-seconds | 3.8; 32 | 4.0; 35.5 |
| a full run, healthy | 84 s | 74 s |
| the same, while 4 workers each miss 19 links | 89 s | 301 s |
| the same, with one worker killed and one frozen | 85 s | 243 s |

So our own code gained little on healthy machines, and a factor of three under faults. We keep one runner, on the public API, and made the part that copes with faults a plug-in.
Two runners would have meant two of everything to test.

## The seam

The runner makes ordinary `ShuffledRDD`s, and Spark hands them to whichever shuffle manager is configured. Beyond that, the two sides share only the package `spark.spi`:

- Two local properties of each job say how old its run is, and whether it is large. They decide which output gets a replica.
- `RunnerState` has four methods, by which the plug-in asks how much work is at stake and which executors are needed, and says which it excludes.
- `ShufflePlugin.install` puts the plug-in's settings between the user's and the runner's defaults.

We considered Spark's own exclusion events in place of `RunnerState`, but they carry no reason that an operator could read.

## What the public API lacks

| we had used | now | the price |
| --- | --- | --- |
| `submitMapStage` | a last task that depends on the shuffle, and fails to be planned | Spark records the job as failed |
| reading a range of senders, for two hops | each sender addresses its small pieces to the lane that will pass them on | a call to the driver from each task, in stages of over 48 tasks |
| the map output tracker, to drop a shuffle early | `cleanShuffleDependencies` | none. A loss after such a drop used to fail the run, and now Spark repeats the earlier stages |
| changing the locality wait while a large run was open (`Roaming`) | a task names only its host, for which Spark is set not to wait | one speculation threshold for all runs: twice the median |
| the scheduler's list of live executors and attempts | listener events, and a message from each attempt that calls costly maps | events come late, so the retry of a task that killed its executor may wait for them |
| the block manager's folder | a folder of our own in Spark's local directory | without the plug-in, a dead executor's shuffle files stay until the application ends |

**Two hops needed the most thought.** The driver used to choose the way after a stage had ended, which worked because our reader could read any range of senders and partitions.
Spark's public reader takes one partition from all senders, so the layout must be chosen before the output is written. We weighed these on paper, and built only the last:

| option | why not |
| --- | --- |
| a partition for each lane and each share of the senders | 90,000 partitions a range at 2,000 lanes |
| the driver chooses before the stage runs | it does not know the sizes, so large exchanges would cross the network twice |
| each task writes both layouts | it doubles what a full run writes |
| each attempt chooses for itself | **wrong.** Attempts send equivalent rows, but not always the same bytes. If one that chose one hop replaced one that had chosen two, a lane could get that task's rows twice |
| each task chooses, and the driver holds all its attempts to the first choice (`HopChoices`) | chosen |

To end a stage we also tried a last task that fails to be planned, and so never runs. Side by side with the empty task, on the cluster described below, a tick cost the same processor time
(2.31 against 2.28 core-seconds) and took 0.73 s against 0.91, once, on a machine with a load of 55. We kept the empty task at first: the other way rests on behaviour that Spark does not document, and its history shows most jobs as failed. [That changed later](#winning-back-the-tick).

## What it costs when all is healthy

Three clusters of four workers ran side by side on one busy machine, with 100,000 pages and 64 partitions. Up to 256 KiB of an exchange went through the driver, so that ticks used the shuffle.
Core-seconds are those of the servers and executors. A tick is the median of 18, and a full run the mean of two. All three passed `verify`.

| seconds; core-seconds | `e80d6dd2` | with the plug-in | without it |
| --- | --- | --- | --- |
| a tick | 0.39; 1.68 | 0.59; 2.19 | 0.60; 2.41 |
| a full run | 6.0; 23.9 | 6.1; 24.3 | 5.9; 22.2 |

So Spark's own shuffle cost 1.10 times as much in a tick, and no more in a full run. These ticks are nearly all overhead, and the public API adds 0.2 s to them. The next section wins that back.

In an earlier pair of runs, one after the other, a tick without the plug-in cost 1.19 times as much. Spark makes a Kryo for every task and registers hundreds of classes in it, so the shuffles now have a bare one (`ParcelSerializer`).

## Winning back the tick

An independent review measured where those 0.2 s went. Each variant took turns, tick by tick, with a cluster of `e80d6dd2`: four workers, 50,000 pages and 64 partitions.
Both clusters were started afresh for each row, and a cell is the median of 30 ticks, after at least 20 others. The machine's load was between 30 and 110, so compare only within a row.

| seconds; core-seconds | the variant | `e80d6dd2` beside it | ratio of the seconds |
| --- | --- | --- | --- |
| Spark's broadcast, and an empty task (`25f1321d`) | 1.06; 1.27 | 0.76; 0.90 | 1.40 |
| the code inside the tasks, and an empty task | 0.76; 1.10 | 0.64; 0.98 | 1.18 |
| **the code inside the tasks, and no empty task** | 0.70; 0.97 | 0.72; 0.92 | 0.97 |
| no plug-in, so Spark's shuffle and broadcast, and no empty task | 0.90; 1.33 | 0.67; 0.96 | 1.34 |

**`InlineBroadcasts` is back, in the plug-in.** It needs a private field, and it earns that by the time above. We expected it to cure a fault too, since Spark's source shows that an executor fetches a broadcast from a random holder, by a path
that takes none of our relays. Under the plug-in's timeouts a missing link would cost 8 s, and a frozen holder up to 120 s, unless a speculative attempt won first.
We found no public way to make executors ask the driver: Spark prefers only holders on the same host or rack, and the driver cannot share a rack with every executor unless they all share one.

So we tried `ff94f03d` with and without it, on 16 virtual workers of 1 core, with 3.2 million pages, 256 partitions and 8 homes. The three columns ran in this order, each after a restart of the servers and executors.
On damaged links two workers each missed 5 peers, and others were chosen every 8 s. A frozen home was stopped as the tick's third stage began.

| a tick's run in seconds: median (range) | ticks | Spark's broadcast | inside the tasks | Spark's broadcast again |
| --- | --- | --- | --- | --- |
| warm, after ten others | 10 | 2.8 (2.0 to 5.9) | **2.0** (1.8 to 3.3) | 3.4 (3.0 to 4.4) |
| the same, from the upload's start until published | 10 | 5.1 | 4.2 | 5.6 |
| damaged links | 14 | 7.0 (2.3 to 12.6) | 5.8 (3.1 to 10.6) | 7.2 (3.5 to 11.0) |
| a frozen home | 3 | 10.2 (9.1 to 10.3) | 8.8 (8.4 to 11.7) | 9.8 (9.1 to 12.7) |

**It stays because it saves 29 to 40% of a warm tick's run, and not because it cures a fault.** Under faults it saved about the same second, and no tick waited for those timeouts. Under a frozen home that is weak evidence,
as the home had probably not yet fetched the code that others would ask it for. The middle column ran only once, and the first began just after the homes had grown from 4 to 8.

**The empty task is gone.** Every sending stage waited for its round trip, and Spark starts no speculative attempt in a stage of one task. If a release of Spark should stop aborting a job whose planning throws,
the last task would run and do nothing, and `SparkRunnerTest` would say so. We also weighed going on without waiting for the empty task. Its job would then outlive the stage, and a live job's shuffle must not be dropped.

Spark's record of each task for its web pages stays, since no public call switches it off. The driver's listener threads take 26 ms a tick with it, against 10 at `e80d6dd2`.

## Defaults without the plug-in

The 30 s for a silent executor are those of the trial, as the fetch retries were at first. Exclusion is for a task or a stage only. Spark puts no limit on how many executors it excludes from
an application, so a passing fault of the store could have idled them all.

The fault campaign ran for 8 minutes with these defaults and every exchange in Spark's own shuffle. It struck 41 times, mostly two at once, with killed and frozen workers, executors and servers,
and with missing and slow links. Every promise held, over 135 versions. `fault-tests/long-run` now has such a cluster, named `stock-spark`.

### Slow links and frozen peers

The trial's defaults closed a connection after 10 s without a whole block, and tried again ten times. On slow links [a run then never ended](ablation.md#what-we-did-not-learn-and-what-looks-wrong).
But a fetch from a frozen peer waits for that timeout on every try, even after the driver has given the peer up. Each figure is one full run of 20,000 pages, on five workers on one busy machine:

| timeout, tries, time to connect | each worker serves 1 Mbit/s | a worker freezes | the same, without `spark.authenticate` |
| --- | --- | --- | --- |
| 10 s, 11, 3 s: before | not ended in 200 s | 146 s | |
| 120 s, 11, 3 s | 41 s, in the earlier trial | 160 s | not ended in 330 s |
| **120 s, 2, 30 s: now** | 38 s | 161 s | 249 s |

We had expected the second row to take 22 minutes under a frozen worker. On our launcher's clusters it does not, probably because authentication times out on the second try, and Spark does not retry that.
So the timeout is Spark's own again, there are only two tries, and each waits longer to connect, which keeps the minute that a missing link is given.
An independent review ran `long-run DIR 7107 6 stock-links` once with these values, at `2b24a58`. Every promise held through 27 faults, 22 tasks were retried, and the longest wait was 18 s.

The price, by Spark's source and not measured, is that a task which is fetching from a machine as it loses power waits about 150 s, where it waited about 35. A speculative attempt may win first.
To kill such a task would not help: its retry has the same epoch, and so uses the executor's cached locations. Only a fetch failure clears those, and that type is private to Spark.

## What was deleted

`HomeRetries` and `Roaming` changed Spark's insides for a gain of seconds at most, and `Rehearsal` ran a second Spark inside each follower. `e80d6dd2` has them all.
We gave up these, knowingly:

- A failed task's retry may run on a cold cache.
- A new leader takes [about 2 to 3 s longer](new-leader.md) to publish.
- Without the plug-in, each stage's code comes by Spark's broadcast, so an executor may ask a peer that is frozen or out of reach, and the driver calls every executor to remove it. We have not measured that on a large cluster.

## Holding the line

Java sees `private[spark]` as public, so the compiler does not help. An allow-list of types would miss private members of public types, such as `SparkContext.env`.
`PublicApiTest` therefore reads the modifiers that Scala recorded, for every Spark type and method that the runner uses or overrides.

One wrong guess: `PluginContext.hostname()` is public, works in local mode, and throws on a real executor.

## Each change by itself

The rows of [the table of the tick](#winning-back-the-tick) build on each other, so their ratios give each change alone. Putting the code inside the tasks saved 16% of a tick's time (1.40 to 1.18).
Dropping the empty task then saved 18% (1.18 to 0.97). Each rests on one row against another, on a busy machine. The bare Kryo was never run side by side with Spark's:
1.19 and 1.10 come from different trials. [The ablation](ablation.md) has the other parts of the plug-in.

## The runner and the plug-in in detail

The manual once gave every rule and delay. They were these, when small runs had just moved to resident workers.

**A store has one application,** and the leading server is its driver. A new leader has the cluster manager end the old leader's application, so that a frozen leader cannot keep the cores.
If the application dies, is forgotten by the master, or has no executor for 15 s of a run, that run fails and the next starts another application.
A leader that had no executor lets another server lead. A new leader does so after 35 s if the standalone master has workers, but only once in ten minutes, since they may just be slow.

**Each stage is one Spark job,** with a task for each shard that has work. Spark has no public call to run only the map side of a shuffle, so such a job aborts itself once its tasks have finished.
**Spark's web pages list those jobs as failed,** with a message that says they are not. Spark retries tasks, speculates on slow ones, and remakes lost output. The first result of each task counts. An error of the job or of the data is not retried.

**A run's parallelism follows its size.** A big full run has up to eight tasks for each core, and four from about 200 cores on. A task prefers the machine that will read its files in small runs, but an idle machine takes any task.
An incremental run starts on the pairs. If it finds too much to map, it starts again on Spark, and its report lists the earlier stages as "before a restart".
The build of a new job and a server's `verify` leave cores free for runs.

### The disk cache

A worker's cache keeps the state and kept input that the worker wrote or read, in pages of 64 KiB. Between runs it fetches the files of its own and its partner's shards, derived state first, into three quarters of the cache. Pages have checksums, so an old, torn or deleted cache costs only time. Damage to the original shows after a miss, or to `verify`, which bypasses the cache.
The cache shrinks to leave a tenth of the disk free, or 4 GiB if that is less, and has at most one file for each 64 KiB of disk. When it is full, kept input beyond a quarter goes before derived state that was used in the last hour.

After a few misses, a task [prefetches its next keys](cold-lookups.md) on many threads. That covers the kept input, tables, `zip` and most reducers, but not joins.

Batches bypass the cache, and are read on a worker that holds one of their replicas where possible. For that, a worker and its DataNode must go by the same host name or address.
A task [prefetches uploaded files](prefetch.md) of up to 16 MiB into a 32nd of the heap, and reads a file itself if that takes over 2 s.

### The shuffle

Pieces under 64 KiB from over 48 senders [take two hops](spark-exchange.md) through Spark's shuffle, so that a task fetches from about 2√n of n workers.
Each task chooses between one hop and two, and the driver holds all its attempts to the first choice. The first hop is an extra Spark stage, unless another stage with a task in every shard can carry it.

**Nothing travels without a checksum:** shuffle data, tasks, results and spilled pages all have one. Output that fails its checksum is made again.
A truncated shuffle file may show only in the audit, and so may two attempts that emit rows in different orders. So after a failed audit, or if no retry gets sound bytes, the run starts again, at most twice.

### Slow, silent and failing workers

On Spark's own shuffle, with our defaults:

| what happens | what Spark does |
| --- | --- |
| a task takes twice the median and over 1.5 s, or a stage's only task 10 s | starts a speculative attempt on another host |
| a task fails twice on one executor, or four tasks of a stage do | gives that executor no more of that task or stage |
| a link between two workers is missing | tries to connect for a minute, and then remakes all of that peer's output |
| an executor dies, is silent for 30 s, or has a hung disk for two minutes | replaces it, remakes its output, and retries the tasks that needed that output |

Spark closes a connection on which no whole block has come for 120 s. If a block can take longer on your network, raise `spark.shuffle.io.connectionTimeout`, or a run may never end.
A fetch from a frozen machine waits up to twice that long, so on a fast network [a lower value helps](stock-spark.md#slow-links-and-frozen-peers).

Output is remade from the shuffles of earlier stages, which are kept while every disk has room for four times as much. If they are gone, those stages run again.

### The shuffle plug-in

The plug-in carries a run or a `verify` over missing or slow links and lost workers. Without it every answer is still right, but such faults delay a run for much longer, and very slow links need a longer timeout. [The journal](ablation.md) has what each part costs and gains.

The plug-in **fits only Spark 4.3,** and the runner refuses to start with it on another release. Our launcher turns it on, and on your own cluster it is off. Set `spark.deltaforge.shufflePlugin`, and restart the servers.
That setting replaces your `spark.shuffle.manager` and `spark.shuffle.sort.io.plugin.class`, and adds to `spark.plugins`. The external shuffle service is then never used.

**A fetch takes whichever path works.** Say that worker A cannot reach worker B. After about a second, A also asks the replica of B's output. Then A asks its eight *relay peers* on other hosts, one after another, to fetch from B on its behalf.
The first answer counts, and for 30 s A asks B last. If many fetches are silent at once, the network is probably just busy, so all but eight wait 5 s first. No further port is needed.

**Large or late shuffle output has a replica** on a relay peer, so a worker's death costs only the task that it was running. Replicas take at most a quarter of a disk's free room. A run goes on without those that do not fit or are lost.

**A large run on over 48 workers [shuffles over a grid](grid-shuffle.md).** On 1,000 workers, the executors form 32 rows and the shards 32 groups. A task cuts its replica into a *stripe* for each group, and sends each stripe to one executor in that group's row.
A reader asks only the executors of its row. So a worker connects to about 2√n others, and no more bytes travel than with a whole replica. A lost or slow stripe is fetched from the executor that made it.

**A stage's code travels inside its tasks,** because Spark's broadcast has no relay and costs a call to every executor. Executors also delete old shuffles themselves, including those of their worker's dead executors.

| what happens | what the plug-in does |
| --- | --- |
| three attempts in a row fail, or lose to speculative attempts | excludes the executor for 30 s, and twice as long each further time. A tenth at most are excluded |
| a task reaches neither a peer nor most relay peers, or no DataNode of a block | excludes the task's executor, and retries elsewhere |
| the relay peers cannot reach a peer either | excludes that peer, and remakes its output that has no replica |
| an executor dies | remakes its output that has no replica. Other tasks run on |
| an executor is silent for 2 s, in a run's first 15 s | gives it no new task until it is heard again |
| an executor is silent for 5 s plus a quarter of the run's age, 45 s at most, or for 10 s between runs | replaces it, as if it had died |
| no byte of a fetch comes for twice that time | closes the connection |
| all executors are silent | waits 15 s longer, within those 45 s. If only most are silent, it waits all 45 s |
