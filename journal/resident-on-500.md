# Resident workers on 500 machines

**The question.** Do the grid, the leader and the NameNode hold with 200 million pages, on many more machines than [250](resident-on-250.md), and with 1% of the tasks failing? We wanted 1,000 machines, and could get only 500.
Small runs have at most 512 shards, so 500 show the grid and the leader near their full width. They do not show a NameNode with 1,000 DataNodes, or a build on 1,000 executors.
A rehearsal on 19 machines comes first, so that the scripts need no help.

**They held.** The run needed no help, no tick became a full run, and the store ended with exactly the 47,041 batches that were sent. `verify` agreed after tick 22 and after tick 48. Freshness and reads missed their targets.

## The run

[The scale page](../docs/reference/scale.md) has the method. Of the 490 workers, 400 were in pairs. Each tick had 3,200 tasks, of which 23 to 44 were retried.
`ccae520c` played the build and ticks 1 to 22. A profile of those ticks led to three changes, so we restarted all workers and servers with them, and played ticks 23 to 48 on the same machines.

| | ticks 7 to 16 | ticks 32 to 41, with the changes | must |
| --- | --- | --- | --- |
| freshness, p99 of a tick: median; range | 8.2 s; 6.8 to 8.7 | 6.8 s; 6.3 to 9.2 | 6, **missed** |
| a tick's core-seconds | 473 to 560 | 453 to 591 | 600 |
| p99 of reads during the run | 19 to 240 ms | 20 to 64 ms | 20, **missed** |
| during the uploads | 8 to 81 ms | 12 to 90 ms | 20, **missed** |
| the median map task | 0.46 to 0.59 s | 0.26 to 0.43 s | |
| the NameNode's calls in one tick: look-ups; barriers | 18,300; 2,800 | 4,200; 210 | |

The two columns ran one after the other and once, and a profiler ran beside some ticks of the first. So the last two rows are the firmer evidence.

| | | must |
| --- | --- | --- |
| the build's run, on half the machines that the must is for | 277 s | 200, **missed** |
| the first tick, times a warm one | 3.2 | 3, **missed** |
| extra: a worker is killed; frozen | −0.7 s; 0.0 | 2.5 |
| the leader is killed; frozen | 1.3 s; 4.0 | 4; 5 |
| a zone is cut off, 4 s before a tick | 8.0 s | 10 |
| the worst tick while HDFS copies | 22 s | |

The zone kept its disks, and came back after two minutes. Its senders' backlog was published in two runs. Its ticks count only the senders in the other zones.
After all 490 workers had restarted at once, freshness was 35, 28, 20 and 11 s, since their code was cold.

## What the profile found

Each of these grows with the width, and none shows on one machine.

- **Readers asked the NameNode.** A server stays with a version while it fetches the next one's files. That version was then no longer the newest, so each read left the memory path, and asked two or three times whether it had expired. That came just when the NameNode was busiest. Now a read of a version that a server has just chosen asks only if it misses a file.
- **A cache read each file's last page past its end.** On HDFS a short file must be confirmed by a journalled write, and every new file is fetched by a partner and by servers. A file now says where it is known to end.
- **Every map read the one dictionary from its three DataNodes,** which took about 0.2 s. The leader had already checked that file, but the path that writes differences did not know.

We had guessed that reads suffered from the collector. Its pauses were 7 to 22 ms, with two of 31 and 53.

## What is left

- **The run has eight stages, and none takes under 0.2 s,** even where the median task takes 0.01. Each waits for the slowest of 400 machines, and here also for about four retries. To reach 6 s we must merge stages. That was not built.
- **Reads are still slow in some ticks,** also during the uploads. Each server caches a third of the table, so most misses of its memory go to another server. We did not trace that further.
- **The first ticks share the cores with the filling of caches:** each owner fetches its partner's state, and its own where a spare built it.
- **HDFS copies a lost zone at full speed.** These workers are busy at about 40 MB a second, so only a bound near 10 would help. With 400 GB a worker, that would leave blocks at two replicas for over five hours, to spare three ticks 20 s. We keep the speed.
- **A task may fail three times.** At 1% and 3,200 tasks, one run in 300 would fail and be repeated. None did here.
