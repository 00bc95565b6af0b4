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

[The switch](../docs/switch.md#when-a-small-change-fans-out) describes the result. A task ends its stage with an exception, because a runner then cancels the other tasks.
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

## The result

`benchmarks/run auto --rows 1000000 --pages 60000 --rounds 3 --heap 2g --against` a checkout of `e80d6dd2`. Four servers took turns on the same 4 cores, and had equal tables after every batch.
Each cell lists the rounds in order, and `rates` was run twice. `pagerank` was measured at `7e908ff4`, `webindex` at `3e5506b5`, and the others at `7295fa0d`. [Every figure](../benchmarks/churn/auto.csv) is kept.

| job | change | `auto` chose | core-seconds over the better forced mode | time over the better forced mode | core-seconds over `e80d6dd2` | time over `e80d6dd2` |
| --- | --- | --- | --- | --- | --- | --- |
| `rates` | all rates | incremental | 0.81, 1.05, 1.08, 1.02, 1.05, 0.91 | 0.80, 1.06, 1.03, 1.02, 1.29, 1.04 | 1.11, 1.56, 1.18, 1.24, 1.11, 1.02 | 0.43, 0.80, 0.49, 0.63, 0.67, 0.48 |
| `rates` | then 100 sales | incremental | 1.32, 1.00, 1.11, 1.19, 1.00, 0.91 | 0.97, 0.76, 0.95, 0.90, 0.88, 1.05 | 1.78, 1.00, 1.11, 1.63, 1.07, 1.00 | 0.70, 0.92, 1.00, 1.33, 1.00, 1.20 |
| `rates` | a tenth of the rates | incremental | 1.52, 0.86, 1.13, 1.00, 0.82, 1.07 | 1.32, 0.82, 1.15, 0.88, 1.07, 1.21 | 0.94, 1.35, 1.38, 1.08, 1.12, 1.81 | 1.11, 0.83, 0.85, 1.00, 0.88, 1.31 |
| `rates` | an unused field of all rates | incremental | 0.96, 0.93, 1.12, 1.06, 0.89, 1.05 | 1.07, 0.85, 1.48, 1.00, 1.03, 0.99 | 0.90, 1.06, 1.03, 1.13, 0.94, 1.20 | 0.53, 0.51, 0.82, 0.54, 0.45, 0.54 |
| `ranked_rates` | all rates | full | 1.44, 1.34, 1.06 | 0.92, 1.57, 1.20 | 0.96, 0.89, 0.87 | 0.47, 0.47, 0.49 |
| `ranked_rates` | then 100 sales | incremental | 1.55, 1.21, 1.50 | 0.60, 1.18, 1.56 | 1.72, 1.31, 1.67 | 0.72, 2.67, 1.44 |
| `ranked_rates` | a tenth of the rates | incremental | 1.17, 1.14, 1.04 | 0.58, 0.81, 1.64 | 1.29, 1.21, 1.32 | 0.68, 1.09, 0.87 |
| `ranked_rates` | an unused field of all rates | incremental | 1.31, 1.62, 1.14 | 3.24, 1.99, 1.31 | 1.38, 1.58, 1.26 | 1.69, 0.99, 0.63 |
| `deep_rates` | all rates | full | 1.40, 1.06, 0.95 | 1.23, 1.15, 0.97 | 0.72, 0.51, 0.69 | 0.38, 0.28, 0.40 |
| `deep_rates` | then 100 sales | incremental | 0.93, 1.12, 1.00 | 0.98, 0.84, 0.60 | 1.08, 1.12, 1.18 | 1.06, 1.33, 0.92 |
| `deep_rates` | a tenth of the rates | incremental | 1.42, 0.89, 0.83 | 1.31, 0.88, 0.17 | 1.60, 1.24, 1.24 | 0.97, 0.72, 0.75 |
| `deep_rates` | an unused field of all rates | incremental | 0.93, 1.10, 1.08 | 0.45, 0.95, 1.01 | 1.36, 1.03, 1.19 | 0.58, 0.53, 1.26 |
| `pagerank` | 0.04% of the edges | incremental | 1.02, 1.05, 1.13 | 1.41, 1.74, 0.80 | 1.25, 1.10, 1.20 | 0.77, 0.96, 0.46 |
| `webindex` | storm:100 | full | 0.90, 1.05, 1.09 | 1.82, 0.93, 1.03 | 0.85, 1.18, 1.04 | 1.28, 1.18, 0.90 |

**These figures do not show that `auto` is within 1.2 of the better mode.** The machine's 32 cores had a load of 50 to 100, and the 4 cores were not exclusive. The same build took
from 4.6 to 26 s on servers that did the same work, so the times say little, and the core-seconds of equal work differed by up to 40%. The benchmark should be repeated on an idle machine.

On a standalone Spark cluster of three workers with one home, the same change moved from one lane to three, and `verify` passed. On Spark's local mode it turned into a full run.
Neither was timed.

## A full run that `auto` chose

The same review measured 1.26 and 1.58 times the cost of a forced full run, on 500,000 pages. We could not reproduce that, and changed nothing. With every page changed, we measured 0.96 to 1.02
in four rounds on 100,000 pages, and 1.07 and 0.95 at `e80d6dd2` on 250,000. The chosen run had 8 lanes there and the forced one 16, which made no consistent difference.

Two effects are of the right size. A server's first full run after its build can cost more outside its tasks, probably in the JIT compiler: in `deep_rates` the tasks of both modes took 6.0 core-seconds,
but the process took 9.3 against 6.9, and the next round 7.1 against 7.2. And a full run with every page pending costs about 1.3 times one with few pending, in either mode.

## What is still wrong

- Near the crossover the estimate takes longer to be sure, and the stopped stage is wasted. That is part of the excess of `ranked_rates`.
- A full run empties the lookup cache, so the runs after it read their state again.
- A run that turns into a full one does not learn what the incremental one would have cost.
- A job that has only grown by small batches, or has been changed since its last full run, is widened but never turns to a full run.
