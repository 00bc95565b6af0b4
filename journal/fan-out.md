# When a small change fans out

## The problem

The switch and the number of lanes both went by the bytes of the change. An independent review changed 2,557 exchange rates that were joined to a large table.
`auto` expected 0.01 of a full run, used one task, and took 3.7 times as long as a full run. `benchmarks/run auto` reproduced that: on two million sales and
4 cores, `ranked_rates` took 4.4 and 6.0 s where a full run took 1.7 and 1.6 s.

## Options

| option | verdict |
| --- | --- |
| Size each stage by the rows that it is sent | The join is sent 5,114 rows and sends 12 million, so the stage that matters most would stay narrow. Lanes are also fixed for a workflow. Not built. |
| Start as wide as the last run turned out to need | The next small change would pay for that, and the first fan-out would be missed. Not built. |
| Keep statistics of each join's keys | Every operator would need its own, and a `flatMap` would still be invisible. Not built. |
| **Let each task estimate its stage from the keys that it has finished, and start the run again** | Chosen. It needs only counts of rows, and no change to a runner's interface. |

[The switch](../docs/concepts/switch.md#when-a-small-change-fans-out) describes the result. A task ends its stage with an exception, because a runner then cancels the other tasks.
If it returned a result instead, they would run on to no purpose.

Work is counted in rows because times do not carry over between runs. After the maps, a row that was received or sent cost 0.2 to 0.3 microseconds in both modes.

## Wrong guesses

- **That a build's times show what a full run's maps cost** (`60868141`). They took 5.9 core-seconds in the build, which also stores the records in a cold JVM, and 1.9 in the next full run.
  So `deep_rates` stayed incremental at 2.1 and 2.6 times the cost of a full run. Maps are now counted in rows and bytes, unless their discounted time says more.
- **That a stage's share of a full run's rows carries over to the later stages** (`60868141`). A full run also sends a join its other side, which made a change of every row
  look like a change of half of them. Rows that come straight from the maps are now left out.
- **That more lanes always help** (`60868141`). A run on 4 cores started again to go from 4 lanes to 8.
- **That a row costs the same in both modes** (`3e5506b5`). It does in the tasks, but compaction follows an incremental run. `ranked_rates` stayed incremental at 1.5 to 1.8 times
  the cost of a full run. A row of an incremental run now counts 1.5 times. That factor is fitted to these jobs.
- **That asking a runner for lanes has no effect** (`dd3da8a6`). To learn whether it could widen, each run asked for the lanes of a petabyte. On a shared Spark cluster, background
  work borrows executors for the lanes that it asks for, and waits up to 30 s for them. An independent review saw that in the code, and `Runner.lanesOnOffer` now answers without borrowing.
- **That only the current stage can stop** (`dd3da8a6`). Spark repeats an earlier stage's task if its output is lost, and that attempt may estimate otherwise. After costly calls, such a stop now fails the run, which keeps the answers.

## The result

`benchmarks/run auto --rounds 6 --against OLD`, with two million sales or 100,000 pages. The servers took turns on the same 4 cores, and had equal tables after every batch. Eight benchmarks or fewer ran side by side on
a virtual machine with 32 AMD EPYC cores, each on cores of its own. We measured `827c2f2b` against `825745ab`, which is the same code without this work. `ranked_rates` and `deep_rates` had more rounds at `e659dfe3`, with no old side.
A ratio is that of the sums over all rounds, and the range is that of single rounds. [Every figure](../qa/benchmarks/churn/auto.csv) is kept.

| job | change | rounds | `auto` chose | core-seconds over the better forced mode | time over the better forced mode | core-seconds over the old `auto` | time over the old `auto` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `rates` | all rates | 6 | incremental | 1.01 (0.91 to 1.13) | 0.97 (0.70 to 1.19) | 1.14 | 0.41 |
| `rates` | then 100 sales | 6 | incremental | 0.97 (0.71 to 1.14) | 1.02 (0.75 to 1.33) | 0.98 | 0.69 |
| `rates` | a tenth of the rates | 6 | incremental | 1.12 (0.97 to 1.40) | 1.06 (0.76 to 1.38) | 1.17 | 0.62 |
| `rates` | an unused field of all rates | 6 | incremental | 1.04 (0.88 to 1.45) | 0.95 (0.79 to 1.14) | 1.02 | 0.39 |
| `ranked_rates` | all rates | 14 | full | 1.14 (0.93 to 1.40) | 1.13 (0.95 to 1.42) | 0.93 | 0.38 |
| `ranked_rates` | then 100 sales | 14 | incremental | 0.76 (0.37 to 1.40) | 1.31 (0.64 to 6.67) | 0.83 | 0.73 |
| `ranked_rates` | a tenth of the rates | 14 | incremental | 1.06 (0.81 to 1.63) | 0.99 (0.61 to 1.40) | 1.23 | 0.53 |
| `ranked_rates` | an unused field of all rates | 14 | incremental | 1.09 (0.84 to 1.40) | 1.13 (0.87 to 1.46) | 1.13 | 0.40 |
| `deep_rates` | all rates | 13 | full | 1.11 (0.93 to 1.41) | 1.10 (0.96 to 1.33) | 0.59 | 0.25 |
| `deep_rates` | then 100 sales | 13 | incremental | 1.01 (0.62 to 2.00) | 1.47 (0.73 to 5.00) | 0.93 | 1.42 |
| `deep_rates` | a tenth of the rates | 13 | incremental | 0.92 (0.72 to 1.16) | 0.93 (0.70 to 1.12) | 1.19 | 0.43 |
| `deep_rates` | an unused field of all rates | 13 | incremental | 1.07 (0.81 to 1.44) | 1.07 (0.70 to 1.50) | 1.19 | 0.47 |
| `pagerank` | 0.04% of the edges | 6 | incremental | 1.01 (0.84 to 1.12) | 1.00 (0.87 to 1.11) | 1.16 | 0.40 |
| `webindex`, 500,000 pages, 8 cores | storm:100 | 4 | full | 0.99 (0.90 to 1.06) | 0.94 (0.87 to 1.01) |  |  |
| `webindex` | tick | 30 | incremental | 0.92 (0.61 to 1.19) | 0.99 (0.61 to 1.33) | 0.97 | 1.01 |
| `webindex` | noisy | 10 | incremental | 1.02 (0.65 to 1.35) | 1.00 (0.82 to 1.29) | 1.02 | 0.84 |
| `webindex` | day | 8 | incremental | 1.03 (0.90 to 1.17) | 1.00 (0.89 to 1.22) | 1.02 | 1.03 |
| `webindex` | storm:100 | 1 | full | 1.15 (1.15 to 1.15) | 1.20 (1.20 to 1.20) | 1.03 | 1.05 |

**Where a change fans out, `auto` is within 1.14 of the better mode on the whole, but not in every round.** Single rounds reach 1.6. Equal work differs nearly as much: for a tick, `auto` and the forced
incremental run do the same, and their ratio ran from 0.6 to 1.3. The abandoned starts took 1 to 14% of a run's time, and 4% in the median.
The factors 1.5 and 3 were not fitted again, and `auto` chose the mode that was cheaper on the whole for every row. These are still the jobs that they were fitted to, with twice the rows.

Widening trades cost for time. Against one lane, it takes 0.4 to 0.6 of the time for up to 1.23 times the core-seconds.

The small change that follows a fan-out costs no more than it did. If the run before it was a full one, it reads 1.2 to 1.4 times the bytes, since the lookup cache has been emptied.
It takes about 0.07 s, but three of those 33 runs took 0.3 to 0.4 s with no more CPU time, which makes the two ratios above 1.2. Two of the old code's 18 took 0.25 s or more in the same way. We did not find what they waited for.

On three Spark workers with one home, such a change moves from one lane to three, with no task retried and no worker excluded (`HomesIT`). On Spark's local mode, `deep_rates` stopped a stage of four tasks and became a full run, and `verify` passed. Neither was timed.

The first measurements were made on a machine with a load of 50 to 100, and are the file's rows for `3e5506b5`, `7e908ff4` and `7295fa0d`, against `e80d6dd2`. There `auto` cost 0.8 to 1.6 times the better mode, took up to 3.2 times
as long, and the small change after a fan-out seemed to cost up to 1.8 times what it had.

## What `webindex` pays

Nothing that we could measure. No run of the table's started again for a fan-out, and neither did any of 39 other ticks, noisy ticks, days and storms on synthetic and on web pages.
The main benchmark gave these core-seconds of `e659dfe3` over `4cc1cbe7`, which is without this work. Each figure is one seed with two rounds. The side that ran first was mostly the slower, so the seeds took turns at that.

| load | 5,000 web pages | geometric mean | 200,000 synthetic pages | geometric mean |
| --- | --- | --- | --- | --- |
| build | 1.11, 0.93, 1.09, 0.92 | 1.01 | 1.08, 0.95 | 1.01 |
| day | 0.97, 1.13, 0.97, 1.07 | 1.03 | 1.08, 0.97 | 1.02 |
| tick | 0.94, 1.01, 0.99, 1.03 | 0.99 | 1.17, 0.86 | 1.00 |
| noisy tick | 1.24, 0.85, 1.20, 0.85 | 1.02 | | |

One more seed of web pages, at `827c2f2b` and with the new side first, gave 1.10, 1.09, 1.03 and 1.01.

## A full run that `auto` chose

The first review measured 1.26 and 1.58 times the cost of a forced full run, on 500,000 pages and a busy machine. At that size and on cores of its own it cost 0.90, 1.00, 1.06 and 1.00, and we changed nothing.
On the busy machine we had measured 0.96 to 1.02 on 100,000 pages, and 1.07 and 0.95 at `e80d6dd2` on 250,000.

So the cause is not proven, but besides the load two effects are of the right size. A server's first full run after its build can cost more outside its tasks, probably in the JIT compiler: in `deep_rates` the tasks of both modes took 6.0 core-seconds,
but the process took 9.3 against 6.9, and the next round 7.1 against 7.2. And a full run with every page pending costs about 1.3 times one with few pending, in either mode.

## After a deployment

An independent review ran this together with [deployments that keep state](reuse.md). The rows of the last full run were forgotten with the job's identity, and such a deployment makes no full run,
so after a top 2 became a top 3, no change could ever turn into one. On a job like `deep_rates` with a million sales, four rounds of `auto` then took 1.51 times the time of forced full runs, and 1.75 times their cost.

A rebuild that maps no input again now hands the old job's rows to the new job. The same rounds then gave 1.24 for both, or 1.18 and 1.15 without the server's first full run. The forced runs came second, in the same server. Stages below the kept steps may differ, but a wrong turn to a full run
measures the new job, and so happens once. After a rebuild that maps an input again the rows are still forgotten, because the new maps may cost anything.

## What is still wrong

- Near the crossover the estimate takes longer to be sure, and the stopped stage is wasted. That is part of the excess of `ranked_rates`.
- A run that ends as a full one first starts again wider, because the first estimate is a low bound.
- A full run empties the lookup cache, so the runs after it read their state again.
- A run that turns into a full one does not learn what the incremental one would have cost.
- A job that since its last full run has had an input mapped again by a deployment or been upgraded from an earlier release, is widened but never turns to a full run.
