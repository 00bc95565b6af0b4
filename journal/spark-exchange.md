# The fixed cost of a stage on Spark

**Partly replaced** by [Pairs of workers, in place of a standby](worker-pairs.md).

A tick on 250 workers is nine stages in sequence, each with a task of 20 to 300 ms on every worker that sends a
few tiny blocks to every lane. So what a stage costs with nothing in it decides both freshness and core-seconds.
The starting design had measured that cost for three exchanges: 0.9 s all-to-all against 0.65 s in two hops on 64
machines, and 2.8 s against 1.4 s on 255.

## Three ways, all kept

`ExchangeBenchmark` (in the spark module's tests) runs a master and workers of one core as processes on one machine.
Every lane sends one block of about 100 bytes to every lane, the ways take turns, and the figures are medians. **The
machine had 32 cores and a load of 80 to 150 from other work,** so wall times are several times too long. Read the
processor times, which include the JIT compiler's.

| workers | way | ms a stage | core-ms a lane, workers | core-ms a lane, driver |
| --- | --- | --- | --- | --- |
| 4 | through the driver | 57 to 69 | 12 to 13 | 6 |
| 4 | one hop | 85 to 94 | 21 | 8 |
| 4 | two hops | 147 to 149 | 31 to 36 | 11 |
| 25 | through the driver | 294 | 18 | 3.7 |
| 25 | one hop | 630 | 42 | 4.8 |
| 25 | two hops | 754 | 55 | 7.0 |

With blocks of 20 KB on 25 workers, later and so warmer: one hop 456 ms and 36 core-ms, two hops 706 ms and 50.

- **Two hops lost wherever we could measure here.** A second task costs about what 20 to 30 peers do, at about 1 core-ms
  a peer. Those costs put the crossing near 40 senders; that is an extrapolation, but it agrees with the two hops'
  win on 64 real machines. So two hops start above 48 senders a lane. Tries with 32 and 36 workers did not finish: the
  machine was too busy.
- **Through the driver** was not in the design. It won every time, needs no peer, and a worker that dies takes nothing
  with it. It cannot carry much. The limits (16 MiB a stage, and 64 KiB a piece for two hops) are reasoned, not measured.
- The way is chosen after a stage has ended, from what it sent. For that the sender always writes the one-hop layout,
  and a first hop reads a range of it.
- A task writes its shuffle output even when the driver gets a copy. Otherwise two attempts of one task could take
  different ways, and its blocks would arrive twice or never.

## What wins where

| workers | for blocks of about 100 bytes to 20 KB | measured on |
| --- | --- | --- |
| 4 to 25 | the driver, while it can carry it; then one hop | one machine: above, and the next table |
| 64 | two hops: 0.65 s against 0.9 s for four stages | separate machines, plain Spark with 200 KB a task |
| 255 | two hops: 1.4 s against 2.8 s | the same |

Again at `9a60de8`, with small outputs in memory: 8 workers on 8 cores, blocks of 100 bytes, and a load of about 130 from other work.

| way | ms a stage | core-ms a lane, workers | core-ms a lane, driver |
| --- | --- | --- | --- |
| through the driver | 73 | 8.3 | 4.8 |
| one hop | 176 | 21.6 | 7.3 |
| two hops | 250 | 26.4 | 12.4 |

In real ticks on 250 workers (`b148b51`), five stages took two hops, and each ended about 0.3 s after its slowest task. One hop was not
tried there. [With 125 lanes on one machine](depth.md#one-hop-or-two-for-125-homes), two hops won.

## One hop or two on 125 machines

Two hops cost about 200 lines, and until now we had not compared them with our own single hop on separate machines. We would keep them only if they saved 5% of a target: 0.75 s of a tick's freshness, or 25 of its core-seconds.

We used 125 virtual machines of 1 core, all of them homes, which is what a tick uses among 1,000. Three control machines had 4 cores, and the store had 2,000 partitions and 4.17 million pages.
The loads were that crawl and a recrawl of it, by turns. So each had 4.2 million lines of which 79,658 had changed, and its tasks sent 217,000 blocks, where a tick at 200 million pages has 83,000 and 257,000.
A restart makes every JVM cold for many ticks, so a temporary switch changed `exchange.directPeers` between the runs of one application. `3aa69cdb` has the switch and the script.
After four ticks to warm up, the ways took turns in groups of one to three.

| | one hop | two hops |
| --- | --- | --- |
| a tick's run, the median of nine | 8.4 s | **6.6 s** |
| their range | 7.7 to 9.1 s | 5.7 to 7.1 s |
| tasks | 875 | 1,250 |
| core-seconds during the run: all daemons | 187 | **148** |
| of which executors | 159 | 124 |
| whole machines, with their tunnels | 343 | 226 |
| two full runs, with 125 lanes | 30.6 and 24.3 s | 24.5 and 27.2 s |

**Two hops stay.** They save 1.8 s and 39 core-seconds, which are 12% and 8% of those targets, and their slowest tick was quicker than the quickest with one hop. The sums gained 0.5 s, and the sieve, the maps and the last stage 0.35 s each.
Both ways gave the same digests for the same crawl, as did the full runs, and `verify` agreed. The full runs show no difference, in time or in cost.

**Still not measured** are full runs with 2,000 lanes, and the limit of 64 KiB. [On 994 workers](thousand.md#the-build) such a run relayed its small pieces, but the maps' pieces for the sums were about 100 KB, and fetching those was slow.

## Spark's broadcast of a stage's code

Each executor fetches it from a random peer, with three more calls to and from the driver. We put it inside the task
instead, which takes reflection on one field. Through the driver, taking turns in one application:

| workers | | ms a stage | core-ms a lane, workers | driver |
| --- | --- | --- | --- | --- |
| 4 | Spark's broadcast | 95 to 96 | 19 to 22 | 9.5 |
| 4 | inside the task | 57 to 69 | 12 to 13 | 6 |
| 25 | Spark's broadcast | 496 | 30 | 7.5 |
| 25 | inside the task | 294 | 18 | 3.7 |

It also removes a connection to a stranger from every stage. We guess that those were among the stalls seen on 1,000
machines, but have not tested it.

## The compiler was the biggest cost

We expected serialization. But after 200 empty tasks an executor had used 26 core-seconds, of which the optimizing
compiler had 12 and the tasks 3.6. An executor sees nine tasks a tick, so it stays that young for hours.

Executors now keep that compiler off Spark, Scala, Netty and Hadoop. In the benchmark, 40 s after the start, it had used
2.9 s against 7.5 s. On a real cluster (`webindex`, 100,000 pages, 4 workers, two of which had the directive removed
before the build) the gain was smaller, and did not last:

| core-ms a tick in one executor | ticks 1 to 10 | 11 to 20 | 21 to 30 |
| --- | --- | --- | --- |
| without the directive | 661, 767 | 346, 431 | 349, 377 |
| with it | 530, 517 | 428, 361 | 345, 339 |

We kept it for the early ticks after each new leader, where the tail of freshness lies.

## Where that leaves a tick

On that cluster, with 2,000 partitions and a load of about 100, a tick took 1.0 to 1.7 s. A stage took 40 to 60 ms longer than
its slowest task. With an executor frozen just before it, a tick took 8.8 s and the next 4.0 s; with one killed, 4.5 s. With the
leading server frozen, the next version came after 16 s.
