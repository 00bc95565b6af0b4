# The misses on 1,000 machines

[The run](thousand-run.md) of `2d18be76` was exact, and missed five targets. This page says where the time went. It rests on the runs' own reports, on a meter that read every daemon's
CPU time every 2 s, and on `vmstat` and a flight recording of one worker during the healthy full run. We did not repeat the run, so **no cause below has been confirmed at that size.**
Two have since been reproduced and fixed on fewer machines: [uneven servers](uneven-servers.md) and [cold lookups](cold-lookups.md).

Steal time is in none of the core-seconds, but it is in all the waits. Over the whole trial the three servers' machines lost 14, 29 and 42% of the time in which they wanted to run. The one worker that we watched lost 20 to 30% during the shuffle.

## Freshness

The p99 of the warm ticks' 9,900 uploads was 20.7 s and their median 17.5 s, against a target of 15. Three of the ten ticks stayed within it. All uploads of a tick wait for one run, and that waits for the last upload.

| the median warm tick | measured | the limit of this hardware |
| --- | --- | --- |
| until the last upload is acknowledged | 11.2 s; half were by 6.6 s | 2.3 s for a third of 2.9 GB into each server, at the 3.3 Gbit/s that we measured on an earlier cluster. 4.1 s for the 99 core-seconds that the servers' machines used meanwhile, on 24 cores |
| until the run starts | 0.1 s | |
| the run | 5.2 s | 0.95 s for the tasks' 118 core-seconds on 125 cores |
| until the senders see the version | 0.5 s | |

So the limit is about 5 s, and over half of the loss is in the uploads. One server's machine showed about 45% steal time in the 30 s that we watched. It kept two or three of its eight cores busy where the others kept four or five,
and was still taking uploads 4 to 6 s after they had finished. Each sender had picked a server at random, and stayed with it. Two thirds of the uploads were acknowledged by 8.2 s. Had all been, the median tick would have taken 14 s, so even three sound servers leave little room.

Of the run's 5.2 s, the eight stages' median tasks add up to 1.9 s and their slowest tasks to 3.4. Another 1.4 s lies in the stages beyond their slowest tasks, which includes two relays, and 0.4 s outside the stages.
The tasks are small, so the run is bound by its depth and by the slowest of 125 machines.

**The first tick** took 55 s, of which its run took 41. It began 10 s after the build, when the homes had not yet fetched their state: the slowest map took 13 s and the slowest sum 20 s. The second and third runs took 6.5 and 5.9 s.

## Reads

Their p99 was 290 ms during uploads and 110 ms during runs, against a target of 100. The medians were 35 and 30 ms, so even the usual read was slow. The readers did not record which server answered, so we cannot say how much was due to the slow one.
They were also Python programs that shared one core with a worker's daemons and its tunnel, and their own waits are in these figures. Next time they need machines of their own, and a record for each server.

## A tick's cost

A warm tick cost 537 core-seconds on average, against a target of 500. The meters count 27 s for it: 17.4 s until it is seen, 8 s more, and their own rounding. We took the 125 busiest executors for the homes; the least busy of them used 1.4 core-seconds, and the next one 0.4.

| | core-seconds |
| --- | --- |
| the tasks | 120 |
| the homes' executors, outside the tasks' threads: Spark, the shuffle, compilers, compaction | 78 |
| the homes' DataNodes and Spark workers | 24 |
| the other 869 workers: DataNodes | 104 |
| their executors | 68 |
| their Spark workers and launchers | 9 |
| the servers, with the driver and the readers' requests | 105 |
| NameNodes, JournalNodes, ZooKeeper and Spark's masters | 29 |

So of the 417 core-seconds outside the tasks, the homes use 102 and the workers without a task 180. Whole machines, with their tunnels and our scripts, used 1,420.

Most of those 180 are no work for the tick. From 3 to 7 s after a version was seen, the same workers used 5.6 cores, which makes 150 core-seconds in 27 s. That is 6.5 thousandths of a core each, where [one machine](idle-workers.md) had shown 3.5 for a worker at rest.
With the homes and the servers, each second of such waiting costs 9.3 core-seconds. **Uploads that end 4 s sooner would therefore about meet this target too.**
Beyond that, the next idea is to stop the executors that are not needed between large runs, as we do [on a shared cluster](../docs/operations/cluster.md#holding-only-what-we-use). It would save about 44 core-seconds, and add their start to every large run.

## The build

The run took 294 s, against a target of 220.

| if only this counted | core-seconds | seconds on 994 workers |
| --- | --- | --- |
| about 2 TB over the network, at the 1.8 Gbit/s of an earlier cluster's workers | | 9 |
| the tasks' threads | 44,500 | 45 |
| all of the executors and DataNodes | 90,400 | 91 |
| whole machines, with the kernel and the tunnels | 159,200 | 160 |
| measured, with idle and stolen time | | 294 |

The 2 TB are two remote replicas of the 432 GB that were written, and about 600 GB of shuffle with one replica. We took the size of the shuffle from the disks' free space.
Bandwidth is far from the limit. What counts is the CPU time that moving the data takes, and that the workers were busy for only 55% of the run.

| stage | wall | tasks' core-s | executors' | whole machines' | median task | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| scan, sieve and fetch | 40 s | 3,700 | 12,500 | 19,100 | | |
| map | 127 s | 27,900 | 46,400 | 78,800 | 28 s | 91 s |
| sums | 96 s | 11,100 | 22,300 | 50,800 | 15 s | 39 s |
| the other three | 27 s | 1,800 | 4,500 | 10,300 | | |

**The maps** took 60 s in the later full run, which reads the kept input where the build must fetch the pages through a shuffle and save them. The build's JVMs were also new. And 2,000 tasks on 994 workers are two waves and 12 tasks,
so a stage ends with [a third wave](full-runs.md#slow-machines-and-the-third-wave) or with a slow machine.

**The sums are bound by the shuffle.** A map sends about 200 MB, in 2,000 pieces of 100 KB. That is above the 64 KiB up to which pieces take two hops, so every task fetches from every map: 4 million pieces. One worker had about 4,900 TCP connections during the build.
In the healthy full run, the recorded worker ran no operator for about the first 30 s of this stage. Meanwhile it spent 40% of its time in the kernel and lost 25% to its host. Over the stage, 37% of its Java samples were in the threads that serve and fetch pieces.

### Why `verify` summed sooner

`verify` leaves a quarter of the cores free, so it had 667 tasks on 667 workers. Even so it got through the sums in about 55 s, where the full run's 2,000 tasks on 992 workers took 87.

| the stage of the sums | `verify` | the healthy full run |
| --- | --- | --- |
| pieces to fetch | 445,000 | 4 million |
| pairs of workers that must connect | 444,000 | 983,000 |
| waves of tasks | one | two, and 16 tasks |
| until the first tasks have their input, by the meters | about 15 s | about 28 s |
| files written | none | 230 GB, with three replicas |
| DataNodes' core-seconds | 90 | 1,880 |
| executors' | 15,000 | 23,100 |
| whole machines' | 23,700 | 50,500 |

`verify` fetches a ninth as many pieces, and discards its files. One run cannot tell those two apart. But the first wave's fetch precedes all writing, and it took twice as long for a third as many bytes a task, so the number of pieces is a large part.

**Next:** fetch fewer and larger pieces. [Two hops](spark-exchange.md#one-hop-or-two-on-125-machines) would do that, but would move the 400 GB twice. A worker could fetch once for both of its lanes, or the stages after the maps could have one wave of tasks. The cheapest trial is a full run with 667 lanes. That is how 0.1 ran,
and [we left it](width.md#builds) for the sake of the maps, so the two kinds of stage may want different widths. If the sums took 55 s the build would take 253, so the maps must gain too.

As a whole `verify` took 338 s. One of its maps ran on a worker whose core was shared with a reader, and took about 160 s. Most of the others had ended after 60 s, and all after about 95.

## Two killed workers

The run took 18.2 s in place of 5.2, which is within the target. Nearly all of it was one stage: the slowest map took 11.6 s, against a median of 0.4. A map reads the old version of each changed page,
and [understudies](cold-workers.md#understudies) keep the derived state but not the kept input. So we think that it read some 600 pages from HDFS one at a time. The sums, whose state was in reserve, took 1.4 s at most.
We have since confirmed such reads on one machine, and they are now [made side by side](cold-lookups.md).

## A killed leader

The extra wait was 31.5 s in freshness and 36.8 s from the last acknowledgement, against a target of 30.

| | seconds |
| --- | --- |
| from the last acknowledgement to the kill | 1.3 |
| the election | 1.0 |
| a new Spark application, until its run began | 10.8 |
| that run | 28.9, against 5.2 |

The run's tasks used 461 core-seconds in place of 118, and the stages' median tasks add up to 9.4 s in place of 1.9. So it was slow everywhere, as new JVMs are, and the slowest machines then doubled that. The next run still took 10.7 s.
All 992 executors started anew, which brought the tick to 4,630 core-seconds, although only 125 of them had work. Next we would start the homes' executors first and the others after the run, since a cluster's machines may share hosts, as ours did.
Only executors that outlive their driver would remove most of this wait, and [Spark has none](new-leader.md#not-built).

## An executor of 4,156 MB

The report gave that as an executor's peak resident memory, on a machine with 3,984 MB and no swap. It is an artefact of the meter, which adds up all processes with an executor's command line.
Nine workers each had one such sample. All nine are from the same second, in which the executors were exiting after the leader's death, and each is twice the sample before it.
A JVM that starts another program has, for a moment, a child with the same command line and the same pages. We think that this was Spark's `rm -rf` of its temporary folders. The meter now skips such a child.

Without those samples, the median executor peaked at 2,003 MB and the largest at 2,334. All of a worker's daemons together took 2,663 MB at most.
