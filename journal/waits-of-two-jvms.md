# The waits of two JVMs

## The problem

With [a lone server's tasks in a child](two-jvms.md), a small tick waited 1.04 to 1.20 as long as in `d0316ed3`, and a recrawl 1.19 to 1.42. TPC-H's refresh cost 1.20 to 1.46 of the CPU time, and still waited 0.8 as long. We suspected the child for all of it.

**The child explains the tick's wait, and a quarter of TPC-H's CPU time. TPC-H's wait was a lock, which every earlier profile had missed, because each counted only CPU time.**

## Where a tick waits

Both processes printed the time at each step, on 8 quiet cores with 400,000 pages. These are medians of ticks 49 to 96, in ms.

| | before | with a trial of the changes below |
| --- | --- | --- |
| the request reaches the child, which gets its ticket | 6 | 5 |
| 3.5 MB arrive there | 19 | 17 |
| eight files are parsed | 25 | 26 |
| they are stored and accepted | 16 | 17 |
| scan, detect and fetch | 18 | 18 |
| map | 27 | 25 |
| the other three stages | 79 | 52 |
| commit and answer | 16 | 20 |

The upload takes 66 ms where `d0316ed3` takes 45. There, eight requests arrive and are parsed side by side. Now [one request](bytes-of-a-page.md) must reach the child whole before any file is parsed, which is the price of saving seven requests' CPU time.
In the run, one of the two shards had three quarters of the last stage, since a few domains have most of the changes.

A recrawl pays about 0.25 of its 9 core-seconds for the copy to the child, and its upload takes 0.80 s instead of 0.67. Its run is shorter by about as much. We could not repeat the longest waits.

## What each change gains

Servers with and without a change took each batch in turn on 8 cores, with equal digests. Cells are shares of `d0316ed3`, one for each round. Equal servers differ by 0.03. The trials had a quicker driver of their own, which did not wait for clean-up; the tick's two rows, and [the result](#the-result), are from `qa/benchmarks/run`.

| change | load | wait, without | with | CPU time, without | with |
| --- | --- | --- | --- | --- | --- |
| The lookup cache zeroes a new slab outside its lock | TPC-H | 0.84, 0.85, 0.83 | 0.58, 0.56, 0.56 | 1.32, 1.33, 1.36 | 1.34, 1.37, 1.33 |
| The parent's quick compiler starts four times as soon | tick | 0.98 | 0.94 | 0.99 | 0.96 |
| Work that is worth two shards gets four | tick | 1.12, 1.07, 1.08 | 0.97, 0.99, 0.96 | 1.00, 0.99, 0.97 | 1.01, 1.02, 1.02 |

- **The lock.** After a build, each refresh of TPC-H adds tens of MB to the cache. A profile of wall time had the tasks waiting for the pool in 968 of their 1,891 ms, while one of them touched fresh memory. With a single shard, as in `d0316ed3`, nobody had waited.
- **The compiler.** The parent runs most of its methods a few times a tick, so they were still interpreted after fifty ticks. Compiling them costs 0.7 core-seconds once. On a quiet machine, together with a first heap of 256 MB, its CPU time fell from 99 ms a tick to 84, and from 109 to 96.
- **The shards** trade 3% of the CPU time for a tenth of the wait, which would otherwise be at the limit for a regression. One round on a shared machine had promised a wait of 0.91. The compiler's row is a single round there too.

## The result

These are shares of `d0316ed3` at `66c65dc5f`, from `qa/benchmarks/run refreshes --against` and `tpch --of`. Four commands ran side by side, each with its client on 8 cores of its own. Semicolons part separate sittings.

| | CPU time | target | wait | target |
| --- | --- | --- | --- | --- |
| tick | 1.04, 1.04, 1.03; 1.01, 1.02, 1.02 | 0.85, **missed** | 0.99, 1.00, 0.95; 0.97, 0.99, 0.96 | 0.9, **missed** |
| a server's first 48 ticks | 1.05, 1.04, 1.07; 1.04, 1.06, 1.04 | | 1.04, 0.97, 1.10; 0.98, 0.95, 0.94 | |
| day | 0.90, 0.92, 0.88 | 0.85, **missed** | 0.91, 0.95, 0.91 | |
| recrawl | 0.94, 1.05, 1.01 | 0.92, **missed** | 1.02, 1.07, **1.12** | 1.1 |
| warm build, twice a round | 0.95, 0.95, 0.88, 0.91, 0.85, 0.92 | 0.85, **missed** | 0.99, 0.95, 0.70, 0.88, 0.84, 0.95 | |
| cold build | 0.95, 0.95, 0.95; 0.93, 0.92, 0.93; 0.89, 0.90, 0.82 | 0.9, **missed** in six of nine | 1.09, **1.12**, 1.10; 1.01, 0.96, 0.98; 0.93, 0.93, 0.89 | 1.1 |
| TPC-H refresh | 1.18, 1.08, 1.53; 1.29, 1.41, 1.26 | 1.1, **missed** | 0.38, 0.49, 0.83; 0.59, 0.59, 0.60 | 0.6, just met when quiet |
| web tick | 1.00; 1.00, 1.00, 1.01 | | **1.21; 1.23, 1.25, 1.24** | 1.1, **missed** |
| peak memory, after the recrawls | 1.08, 1.09, 1.12 | 1.1 | | |

The first sitting's host was busy at times, which shows in the cold builds and in TPC-H, whose servers run one after the other.

**A web tick waits 22 ms longer than in `d0316ed3`,** with two shards or four. We found that only now. It is as much as a small tick's upload has lost, so we suspect the single request, but did not trace it. A next try should parse each file as soon as it has arrived, without giving a slow client a turn. [A later trial](lighter-builds.md#what-040-made-slower) cleared the single request.

Of the older limits, in single runs:

- The same changes cost 1.33 on ten times the corpus, and 0.84 on ten times a hot key's values. Both are within 1.5.
- Over 300 ticks on 400,000 pages, the p99 cost 1.63 medians. **Its wait was 2.12, which misses 2.**
- `auto --rounds 2` cost over 1.2 of the better mode in 6 of 38 batches. In five of them it had chosen that mode, so those are noise between equal runs. In one it chose an incremental run, for 1.27 of a full one.

On the benchmark page, the noisy web tick, the web recrawl, DuckDB's rerun of web pages, and the rows on partitions and on one core are from earlier builds.
`--warm-builds` never ends with `fd6da7e`, probably in the wait for its clean-up, so that version has no warm build.

## TPC-H's CPU time is the price of its shards

| the first 20 refreshes, ms | wait | CPU time | of which the parent | the child's optimizing compiler |
| --- | --- | --- | --- | --- |
| `d0316ed3`, on one shard | 742 | 913 | | |
| forced to one shard | 789 | 1,000 | 180 | 96 |
| four to eight shards, with the lock | 628 | 1,211 | 205 | 127 |

So the child costs 0.09, and the shards 0.24. Of what they add, a profile gives 54 ms to the compilers and 17 to files. The rest is spread over all classes, none with 10 ms. In refreshes 21 to 30, they add only 0.10.
One shard would just meet the target of 1.1, and wait twice as long as now. We kept the shards, so **that target is missed**.

## What gained nothing

| tried | result |
| --- | --- |
| Half as many bytes for every shard | as the rule above for the tick's wait, but its first 48 cost 1.11 of the CPU time, against 1.03 |
| Eight shards for a tick | no shorter wait than four, for 1.13 of the CPU time |
| Pieces of the body that grow four or eight times as fast, with four or six asked ahead | 4 to 5 ms of the wait. But a client that stalls could make the server hold more than it has sent. Twice as fast gained nothing |
| The child reads the newest version while the body arrives | nothing, though all parsing threads wait some 4 ms for that |
| Slabs of 2 MB, or of 8 MB with huge pages | 0.98 to 1.01 of TPC-H's CPU time in three quiet rounds. A first, busy round had promised 0.93 |
| A first heap of 256 MB in the parent, alone | 0.99 and 1.01, and Java refuses it beside a smaller `-Xmx` |
| In the child: later optimizing, two compiler threads, or less profiling | 0.98 to 1.00 of TPC-H's CPU time |
| The parent's quick compiler ten times as late | 1.00: the interpreter costs what the compiler saves |
| No optimizing compiler in the parent | 0.95 to 0.96, but reads need it |

A profile blamed a quarter of gunzip on the search for long code words. With `-XX:+DebugNonSafepoints` that vanished.
