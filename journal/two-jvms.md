# A tick in two JVMs

## The problem

[The earlier changes](rows-less-often.md) gained half of what their prototypes had, and then [a lone server's tasks moved to a child](one-worker.md). Against `d0316ed3`, a tick, a day and a warm build of small pages were each to cost 0.85, with at most a tenth more memory.

**Every target for CPU time is missed, and so are those for waits.** Only the memory is within its limit.

| share of `d0316ed3` | CPU time | target | wait |
| --- | --- | --- | --- |
| tick | 0.96, 0.97, 0.96 | 0.85 | **1.10, 1.20, 1.04**, against a target of 0.9 |
| day | 0.87, 0.92, 0.92 | 0.85 | 0.86, 1.04, 0.98 |
| recrawl | 0.93, 0.96, **1.12** | 0.92 | **1.19, 1.42, 1.19**, the slower of two |
| cold build | 0.97, 0.90, 0.93 | 0.9 | 1.07, 1.03, 1.02 |
| warm build, eight servers of an earlier trial | 0.84 to 0.94 | 0.85 | 0.86 to 1.15 |
| TPC-H refresh | **1.45, 1.20, 1.46, 1.42** | 1.1 | 0.84, 0.68, 0.84, 0.80, against 0.6 |
| peak memory, after the days | 1.03, 1.01, 0.92 | 1.1 | |

In three rounds side by side, on 8 quiet cores each, servers of `90e408f7c`, `d0316ed3` and `fd6da7e` took each batch in turn, with equal digests after each. Ticks follow 48 others, and days two.
The driver was a trial's own, since `refreshes --against` takes only two servers. Those rounds printed no warm build, and we did not find out why. The earlier trial had the variants listed below, and mostly left clean-up out.
We did not profile the longer waits of ticks and recrawls. Both pass every uploaded byte through the parent, which is our guess.
[A later page](waits-of-two-jvms.md) traces them, and has newer figures.

## Where the time goes

These are single profiles of all threads of both processes, on 400,000 pages and an overloaded machine, before the changes below. Ticks are the 49th to the 96th.

| | tick, ms: `d0316ed3` | two JVMs | day, ms: `d0316ed3` | two JVMs | warm build, s: `d0316ed3` | two JVMs |
| --- | --- | --- | --- | --- | --- | --- |
| upload, and finding the changes | 214 | 142 | 244 | 191 | 7.6 | 6.1 |
| bodies, and the job's code | 27 | 27 | 867 | 784 | 23.6 | 23.0 |
| rows | 114 | 108 | 2,433 | 1,986 | 49.2 | 42.6 |
| lookups | 80 | 71 | 873 | 658 | 0.1 | |
| compaction | 37 | 44 | 553 | 561 | | |
| leader, clean-up, links and forwarding | 74 | 132 | 109 | 198 | 0.4 | 1.3 |
| compilers and collectors | 97 | 108 | 236 | 238 | 3.1 | 2.7 |
| **all** | **645** | **631** | **5,316** | **4,617** | **84.0** | **75.6** |

**Why we fall short of the prototypes.** They reached 0.67 of a tick and 0.7 of a day, but a third to a half of that gain came from resident state and lazy compaction, which we had left out. Their lists skipped the audit and the hot keys.
The child then took back most of what a tick had gained: its links cost 37 ms, and the parent compiles for 71 ms, though it runs only 125 ms of code. No method has over 4% of a tick.

**The memory was the parent's garbage.** A JVM's heap starts at a 64th of the machine's memory, 2 GB here, and the parent filled its young generation before it first collected.

## What each change gains

Where a cell has a share, servers with and without the change took each batch in turn on 8 quiet cores, with equal digests. Those are one or two rounds, and equal servers differ by 0.03. The rest is from profiles before and after.

| change | gain | cost |
| --- | --- | --- |
| The parent's heap starts at 32 MB, and young generations get a quarter of the heap | peak memory after the ticks fell from 1.20 of `d0316ed3` to 0.93 | |
| The parent's optimizing compiler waits 20 times as long | measured at 40 times: tick 1.02 to 1.00, day 0.93 to 0.91 | reads at rest ran at 0.94 of `d0316ed3`'s rate, and with `at_least` at 1.04. That includes the deeper stacks below |
| Twice as many thin segments wait for a compaction | measured for all segments: tick 1.04 to 0.97 at a fan-in of 10, and 1.01 to 0.98 at 14 | in a simulation, the mean depth rose from under 8 to 9. It is 6.4 since they wait only on top of a thick one |
| `ChannelDigest` multiplies the hashes of prefix and suffix, so a sender does not put a list's rows together | 0.9 s of a build | |
| A prefix in long lists may be four times as frequent before it is spread | the spread rows' path fell by 2 s of a build, and the owners' work rose by about 1.5 | |
| `MessageCodec` writes the engine's counters itself | 10 ms of a tick were in Java's serialization | |
| A run opens a cached file once, and not in each task | about 3 ms of a tick, estimated | |

The first digest mixed a suffix's size in by addition, and a test found 5 collisions among 300 similar words. It now multiplies.

## What lost

| tried | result |
| --- | --- |
| Only the quick compiler in the parent | tick 0.98 against 1.03. But that process serves the reads, which need the other |
| A young generation of 1 GB or 512 MB in the child | memory 0.73 and 0.54, but a day's collections took 0.16 to 0.17 s instead of 0.03 |
| A waste of 2 instead of 0.7, alone or with a fan-in of 10 or 14 | a day cost 0.89 to 0.92 against 0.91 to 0.93, and waited a tenth longer. Compaction is off the critical path, and lookups are on it. So only thin segments wait longer |
| Huge pages for the lookup cache, through glibc | tick 1.05, day 0.92: nothing |
| Compressing 64 bodies at a time (`f396f9755`) | zstd takes 10 µs for a page in a loop and 15 between maps, yet a build saved only about 0.5 s |
| zstd at levels -1 to -7 for bodies | at best half the time, for 1.3 to 1.7 times the bytes |

**Resident state was not built.** Its prototype gave 0.91 of a tick and 0.88 of a day for 1.1 KB a page. It must also gain where the state is ten times the memory, and there most of a tick's 10,000 totals would miss it.

## What is left of a tick

The parent is a quarter of a tick, and its code is still cold after a hundred. Gunzip and the recognition of unchanged lines are a fifth. The top lists of 371 domains are decoded, encoded, looked up and compacted in three copies each, for about a seventh.
One shard instead of two would save some 7% and wait longer. We see no single change that gives the missing share.

## TPC-H

The first 20 refreshes of a new server are mostly cold code. In one round on a busy machine, their tasks took 0.68 core-seconds instead of 0.57, and all else 0.61 instead of 0.46. Lookups are over a third, most of them for the records and fingerprints of scattered keys.
We guessed that the many shards cost the difference. But a read that counts a half or an eighth as much in the choice of shards gave 1.30 to 1.32 and 1.17 core-seconds, against 1.23, so the rule stays.
The first refresh after a build now counts a lookup for each line, and takes four shards instead of one. Three of the four rounds above had [a shared side](shared-join-sides.md).

## The interfaces

`qa/benchmarks/interfaces` timed each on the job `orders`, which nothing was tuned to. [The figures](../docs/reference/benchmarks.md#each-interface) show no outlier among the commands: small calls pay for starting one or two JVMs.
The worst gap is in Python, where 2 million dicts take ten times as long as the same lines in a file. Plain records now go through the standard encoder, which took a record from 7 to 9 µs to 3 to 4. The figures include that, and nearly all that is left is the encoder itself.
We did not time Kafka, OpenSearch, the lake sources or `arrow`.

The demo had set a JVM's first refresh beside its second full computation. It now times the second refresh.
