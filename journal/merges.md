# Merges that give way

## The problem

The first merger (`b05ae26`) held the engine's lock. A run waited for a merge in progress, and if there had been none it
merged before it began. A tick that arrives as many uploads makes several runs back to back, and each of them merged. The
tick after a storm waited for the rewriting of all the input. And as four segments were the fewest worth a merge, a set
and the deletion of most of it, which are two, stayed on disk as they were.

## When

| option | cost |
| --- | --- |
| Let a merge run on beside later runs, and commit it with whichever version comes next | Its files outlive their draft, so clean-up needs a second rule. And on one-core workers a run's tasks queue behind it anyway. |
| Merge in short slices, and have the run wait for the current one | A slice is at least one partition, which is seconds of work on a big store. |
| **Merge in rounds; a run takes the finished ones and abandons the rest** | Up to 32 MB of merging a lane is done again. |

These were weighed by reasoning. With no quiet, as under endless load or with only `run` from the command line, a run
merges the stacks that were already 20 deep when it began, within six times what it wrote itself.

## What

We simulated segment and file sizes (`SimulatedStore`), with the 15 largest sets of `webindex` as measured on a million pages:
300 ticks, 8 lanes, 48 versions kept. The model lets retractions cancel only against the oldest rows, which is the worst case.
A merge takes the lightest segments of a stack: at least *fan-in* of them, as far as the lighter ones weigh *growth* times the heaviest.

| fan-in, growth | bytes merged for each written | mean depth | disk against fresh |
| --- | --- | --- | --- |
| 3, 1 | 5.0 | 4.6 | 1.53 |
| 4, 1 (as it was) | 4.7 | 4.9 | 1.59 |
| 4, 2 | 4.2 | 5.6 | 1.53 |
| **6, 2** | **3.8** | **6.2** | **1.45** |
| 6, 3 | 3.6 | 6.6 | 1.47 |
| 8, 3 | 3.6 | 7.2 | 1.52 |

Past 6 and 2, depth buys hardly any saving. With those:

| | merged for each written | of that, within runs | mean depth (most) | disk at tick 300 (most) |
| --- | --- | --- | --- | --- |
| 1 to 32 lanes, drawn for each run; 2,000 partitions | 5.1 | 0 | 6.1 (14) | 1.72 |
| no quiet at all, 1,000 ticks | 4.2 | 4.2 | 11.2 (30) | 1.51 (2.16) |
| 200 million pages, 250 lanes, 30 ticks of 5 runs each | 2.5 | 0.05 | 7.7 (19) | (1.07) |
| 1,500 ticks | 6.2 | 0 | 6.5 (16) | 1.45 (2.19) |

The third had up to 65,000 segments, and choosing its merges took the driver 42 ms on a busy machine.

Disk peaks long after tick 300, while the oldest segments are being rewritten and kept versions still name the old ones.
Emptying files once a quarter of their bytes is dead, and not a half, took that peak from 2.19 to 2.06 for 1% more merging,
and we kept it. Rewriting a stack at a waste of 0.25, and not 0.4, took it on to 1.88 for 24% more, and raised the disk at
tick 300 to 1.57; we did not. Finishing one file's stacks before the next made no difference.

On the real engine, 300 ticks on a million pages left 1.49 times the disk of the first build, where the model said 1.45.
The p99 tick cost 1.46 times the median, and the last 50 cost no more than the first 50.

## A wrong turn

The first simulation showed stacks 87 deep under endless load, which looked like starvation. It was the model: a copied
segment claimed every partition up to the last. The figures above are from after that fix.

## What it gives up

Merges done in the quiet are committed only by the next version, so a restart loses them, and a store that gets no more
batches keeps its waste. A task merges whole segments, so one tick in many merges about twice its ration.
