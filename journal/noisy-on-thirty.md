# Noisy pages and a lost zone on 30 machines

**The questions.** On one machine the workers share caches, a page cache and a loopback network, and no zone can really vanish. So only separate machines can answer these:

1. What does a GB of noisy pages cost all daemons, when each worker has one core and takes Kestrel's 11 GB, in WARC and in JSON Lines?
2. Do the backlog and the disks level off in half an hour without a pause, with caches of 6% of the store?
3. Is a zone's loss with its disks harmless under that load, also while HDFS copies blocks?

## The trial

[The scale page](../docs/reference/scale.md#four-billion-pages-an-estimate) has the method, and the figures of the second trial. Each sender offered 0.96 GB every 24 s, which is 40 MB a second for each worker. We chose that from a rehearsal on six workers, which had cost 27 core-seconds a GB while cold. **It was too much,** since the tunnels take over a third of a worker's only core.

| versions | minutes | GB | of the lines, changed in a run | a run, s | core-s a GB | disks, GB |
| --- | --- | --- | --- | --- | --- | --- |
| 2 and 3, cold | 0 to 2 | 70 | 4.2% | 31 to 37 | 27 | 85 |
| 4 to 9 | 2 to 8 | 403 | 2.2% | 28 to 41 | 13.9 | 90 |
| 10 to 13 | 8 to 17 | 381 | 6.2% | 53 to 162 | 25 | 103 |
| 14 to 17 | 17 to 26 | 548 | 9.1% | 103 to 112 | 17 | 107 |

1. **A GB costs 14 core-seconds** while the workers keep up: 9.8 in the workers, 1.8 in DataNodes, 1.3 in servers and 1.0 in the control daemons. The whole trial cost 18.8.
   Loads 25 to 36 were in WARC. By then the senders had drifted twenty loads apart, so **WARC has no figure of its own.**
2. **Neither the disks nor the backlog levelled off.** Freshness settled at four to five minutes, but the senders fell ever further behind their timetable. The disks grew by 1.6% of the bytes sent, in three replicas. The default keeps an hour of versions, so half an hour could not have shown a level.

### Overload feeds itself

Only 2% of the pages change visibly, yet up to 12% reached the runs. Those runs grew past the limit of the resident workers, and went to Spark, whose cold executors took another 5 to 16 core-seconds a GB.

We see two causes, and have not told them apart. A busy owner of fingerprints does not answer in time, and the line is then kept whole; the leader's log has that message. And this small store was refetched every 96 s, so a page was often fetched again before its change had been published. A daily crawl would meet only the first.
The next trial should offer 25 MB a second, keep fewer versions, and count the lookups that time out.

### The lost zone

After 28 minutes, under that overload, we destroyed a zone: ten workers, a control machine, and the leader. This build lacked [the final placement of blocks](resident-on-250.md#a-lost-zone-stalled-the-namenode).
Another server led after about 3 s, and had written to the batch log 2 s later. The next version took 297 s, against 108 before, on two thirds of the workers and beside HDFS's copying. No full run was needed.
We stopped the senders after three and a half minutes, and all 7,272 accepted batches were published five minutes later. `verify` then agreed on all four tables.

## The second trial

Its questions: at 24 MB a second for each worker, and with ten kept versions, do the backlog and the disks level off? What does a GB cost in WARC? And what does [the order row of each noise line](ignoring-noise.md) add?

Each sender offered 0.96 GB every 40 s, 48 times, and kept its timetable. No machine failed. All 5,761 batches were published, and `verify` agreed. It ran once, on other machines than the first trial.

| loads | GB | core-s a GB | of which workers; DataNodes | freshness, p99 of a load | must |
| --- | --- | --- | --- | --- | --- |
| 2 to 25, JSON Lines | 691 | 10.1 | 8.2; 0.9 | 24 to 39 s | 25 |
| 28 to 48, WARC | 605 | 12.6 | 9.2; 1.8 | 27 to 122 s | 25 |

| minute | 2 | 10 | 18 | 22 | 26 | 30 | 34 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| disks, GB | 84.6 | 88.9 | 91.6 | 95.5 | 98.4 | 94.6 | 95.3 |

- **The backlog levelled off.** Loads 29 to 36, 41 and 42 fell behind by up to 90 s, and each time the workers caught up. DataNodes then used four to eight times their usual CPU time, and the disks shrank afterwards. So we think that this was the rewriting of blob files, and not WARC, whose calm loads cost 10 to 13 a GB. We did not confirm that.
- **The disks stopped growing only in the last eight minutes.** That is too short to call it a level.
- **A calm run still found only the 2,800 changed pages,** and the worst 11,700. So overload did not feed itself.
- **The order rows** did not show in the CPU time. A version wrote about 92 MB for 29 GB sent; we have no figure without them.
