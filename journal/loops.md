# Loops, and saved steps

## The problem

A search team's first three wishes after `webindex` were redirect chains, clusters of duplicates, and PageRank. Each had to be unrolled by hand. Four rounds put five pages in the wrong cluster without a sign, every round saved the edges again, and 63 rounds was the most that a plan could have.
Adding a fifth round also parsed every page again, since only reducers and joins saved anything.

## The options

An independent model on 300,000 pages compared three ways. Deleting and deriving again followed 6.4 million edges for a change that differences did with 1,500 rows. State for each round sent up to eight times as many rows as differences between rounds. Nested dataflow, as in DBSP, computes those same differences, but needs a form of every operator that knows rounds.
So there is one operator, and it saves differences.

| question | choice | why |
| --- | --- | --- |
| Repeat a stage, or plan one for each round? | One for each round, up to 1,000 | The scheduler, the audit, retries and every runner stay as they are. A stage without rows is skipped |
| Save each round's values? | No, only the inboxes' differences | One call of `update` gives any value, and the state is smaller |
| How does a round see the earlier rounds' changes? | They are handed on as rows | Files would do, but `verify` may write none, and a file for each round is slow on HDFS |
| Who saves? | One last operator, which saves rows as they come | That gives it the audit and backfill without further code |
| How is `untilStable` checked? | A key that changes in the last round fails the run | No published state has such a key, so an untouched key needs no look. A rerun fails alike |

`saved` is a small operator of its own. As a count of each distinct row, a row with a million copies would have sent two million for each change.

## What it costs

300,000 pages with 3.15 million links, 39,000 of them to one page. Core-seconds of all tasks, in a test kit's JVM on an overloaded machine, so they are rough. Builds ran once and cold, which flatters the shares. The small change ran three times.

| loop | build | 0.04% of the pages | 2% | state |
| --- | --- | --- | --- | --- |
| hops from 30 seeds | 19.6 | 0.23 to 0.42 | 5.1 | 42 MB |
| PageRank, 10 rounds, 7 bits | 54 | 8.0 to 9.1 | 46 | 50 MB |
| PageRank, 50 rounds, 4 bits | 75 | 10.7 to 14.0 | 68 | 78 MB |

**PageRank misses its aim** of a tenth of a build, at 0.14 to 0.19. Rounding stops a change from spreading, but the exact sums still change at every neighbour, so a small change rewrites a third of the state. Each visit also reads the key's whole history.

At first the changed edges went from round to round one by one. Packing each key's into one row took the three builds from 24.7, 63 and 114 to the figures above.

## Not built

- A key's edges are read by one task, and an ordered inbox is held in the heap. Only sums combine at the sender.
- If a change spreads too far, the whole job runs anew, and not only the loop.
- A backfill that maps an input again still runs all its maps, because one hash for each record covers all that they give. To run only the changed ones, the old job's maps would have to subtract their share of it.
