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

`qa/benchmarks/run loops`: 300,000 pages with 3.5 million links, on one warm server of 8 cores. Core-seconds of the whole server, as the range of six runs. A share is of a warm full run.

| loop | full run | 0.04% of the pages | share | state |
| --- | --- | --- | --- | --- |
| hops from 100 seeds | 17.5 to 20.2 | 0.31 to 0.37 | 0.018 to 0.019 | 38 MB |
| PageRank, 10 rounds, 7 bits | 38 to 44 | 5.3 to 5.8 | 0.129 to 0.144 | 51 MB |
| PageRank, 50 rounds, 4 bits | 41 to 47 | 5.1 to 5.7 | 0.112 to 0.128 | 56 MB |

The edges with one round take 26.5 MB. With 10 rounds, a change of 5% cost 0.92 to 1.07 of a full run. One of 50% was run in full, and cost 1.13 to 1.40 with its upload, which the yardstick lacks.

**PageRank misses its aim** of a tenth. Rounding stops a change from spreading, but the exact sums still change at every neighbour. So a small change sends a twentieth of a full run's messages, and makes a quarter of its visits to keys.

| tried | gain by itself | kept? |
| --- | --- | --- |
| Packing each key's changed edges into one row | Cold builds fell by 14 to 34% | yes |
| One sum along an edge in place of up to four messages, with built-in longs added without a codec (timed together) | A small change fell from 7.6 to 5.5 with 10 rounds, and from 6.1 to 5.2 with 50. Full runs fell as much, so the share did not | yes |
| Carrying a key's saved history from round to round (`1013fd04e`) | 5% with 10 rounds and 15% with 50, to shares of 0.12 and 0.10 | no: 115 lines, and a second path |

We had expected a third from the last, since lookups were 45% of the profile. Probably a round's first visits and its lookups of edges still scan most blocks. Edges in a set of their own would make those blocks fewer, and are untried.

## Not built

- A key's edges are read by one task, and an ordered inbox is held in the heap. Only sums combine at the sender.
- If a change spreads too far, the whole job runs anew, and not only the loop.
- A backfill that maps an input again still runs all its maps, because one hash for each record covers all that they give. To run only the changed ones, the old job's maps would have to subtract their share of it.
