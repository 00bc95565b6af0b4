# Resident workers on 250 machines

**The question.** Do [resident workers](one-worker.md) keep a tick fresh at a width of 250, and what does a lost, frozen or slow machine add? Both depend on the number of connections and on the slowest of many machines, which 32 cores cannot show.
A rehearsal on a dozen machines comes first, so that the scripts need no help.

## The first run

[The scale page](../docs/reference/scale.md) has the method. The rehearsal found only a mistake in the scripts. Times are each tick's p99 of freshness, and a fault's cost is counted from the median warm tick.

| | 0.3, with Spark's executors | resident workers |
| --- | --- | --- |
| the build's run | 246 s | 250 s |
| tick 1; ticks 2 to 5 | 53; 22, 15, 19, 12 | 23.7; 11.6, 8.8, 8.8, 9.7 |
| warm ticks | 7.6 to 8.5 | 6.9 to 8.3, about 7.5 in the middle |
| their core-seconds | 269 to 325 | 325 to 600, falling as the compilers finish |
| worker killed; frozen | +5, +15; +15, +20 | 0.0, +0.1; +0.7, +0.2 |
| leader killed; frozen | +14 to 16; +9 | +1.9, +2.6; +3.9 |
| a worker's link at 1 Mbit/s, three ticks | | 11.1, 10.0, 7.9 |
| a worker's disk at 10 operations a second, three ticks | | 9.9, 8.7, 9.3 |
| a zone destroyed | no zones | **119.6** |
| `verify`, after all of that | | equal |

Tick 17 took 13.0 s without a fault, two ticks after a new leader. Ticks 28 to 31 took 8.8 to 10.2 s, while we fetched results and profiled. The store ended with exactly the 49,301 batches that were sent.

**So the design does what it was meant to:** a lost worker no longer shows. A calm tick gained little, as the simulator had said.

### A lost zone stalled the NameNode

The active NameNode used all its four cores from 6 s after the loss until it declared the zone dead, a minute later. Calls for new blocks timed out, and clients hedged and failed over, which added calls.
With 85 DataNodes in a zone that is known but stale, Hadoop tries them one by one for every block. Sixteen local workers could not show that. [The new placement](slow-machines.md) does not search.

The run also started again twice. Once was by design, since a block's maker and its relay were both in the zone. The second time it had named workers that spares had replaced, and blamed the task for their silence. That is mended.

### Where a warm tick goes

Uploads take 1.9 s, the run 4.5 to 5, and the pause, the commit's notice and the answers 0.8.

| stage | wall, s | median task, s | of which CPU |
| --- | --- | --- | --- |
| scan; detect changes; fetch | 0.4; 0.35; 0.35 | 0.06; 0.02; 0.03 | |
| map | 1.45 | 0.63 | 0.07 |
| two for hot keys | 0.2; 0.25 | 0.01 | |
| first reducers | 0.55 | 0.09 | 0.07 |
| last reducers | 0.72 | 0.2 | 0.04 |

The map and the last stage wait for HDFS, where each task writes one file. Every stage costs 0.2 s even if its slowest task takes 0.03. Tasks use 59 core-seconds of the workers' 230, and the optimizing compiler took a third of one worker's CPU time over the whole run.

## The second run

Its question: do the new placement, the warm-up beside the build, and a cheaper leader mend those misses? It had the same shape on other machines. The changes ran only together, and once, so some of the gain may be the machines'.

| | first run | second run | must |
| --- | --- | --- | --- |
| warm freshness, s | 6.9 to 8.3 | 5.5 to 6.4 | 6 |
| a warm tick's core-seconds | 325 to 600 | 313 to 391 | 300 |
| the first tick, times a warm one | 3.2 | 2.2 | 3 |
| a zone is lost, extra s | 112 | 6.5 | 10 |
| the worst tick while HDFS copies, extra s | | 27 | |
| p99 of reads during a run, ms | 19 to 100 | 15 to 100 | 20 |
| the build's run, s | 250 | 250 | 210 |

## Next

- **HDFS copies a lost zone's blocks at full speed,** a minute after the loss. DataNodes then took 663 core-seconds of one tick, against 55. A bound on that would trade the ticks' freshness against the time with two replicas.
- **The build** has not moved. Its map and first reducers take 170 s of the 250, and fetching the records 34 to 44.
- **Reads** are slowest during a run. Their cause was not traced.
