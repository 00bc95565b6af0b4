# A retraction that took another route than its addition

## The problem

An independent review made version 0.1 publish a wrong minimum. The audit passed, and so did every random pipeline.

Take the least price to the city `m`, computed from published totals that are keyed by the city of origin. In one run:

1. The key `m` becomes hot, so the sender routes its rows to `Spread`.
2. The totals from `m` outgrow their shortlist, so all their saved rows are sent to the reducer. They include the price 34, which this very run deletes.
3. Many rows for another city follow. The share of `m` falls below a quarter, and the sender no longer finds it hot.
4. The retraction of 34 goes straight to the key's home. There it cancels the 34 that `Spread` has sent as the least of its partition.

Now nothing speaks for that partition. Once the prices 1 to 33 are deleted, 35 is not found.

[Hot keys](hot-keys.md) rested on a rule: an operator takes back only rows that the last version had. [Shortlists](shortlists.md) came later and broke it in step 2,
and nothing checked it. The random pipelines could not notice: they had no totals, the tests of shortlists had no hot keys, and a family needed 100,000 rows.

## The fix

| option | | built |
| --- | --- | --- |
| Make the shortlist send only net changes | Restores the rule for one operator, and leaves the trap for the next. | no |
| Send every retraction by way of `Spread` | Needs no rule, but each run with a deletion would pay for one more stage and lookup. | no |
| **A key that a sender has spread stays spread for that sender** (`SpreadRouter`) | The binary search that each row already paid for now includes these keys. | yes |
| **Mark survivors, so that no direct retraction can cancel one** (`Survivors`) | One byte for each survivor. It corrects nothing, but turns any such mistake into a refused run. | yes |

The first two were weighed by reasoning only. The rule is now weaker: a sender may take back a row that the last version had, or that it has itself sent before.
The format of saved state was raised, both for the mark and because a store of 0.1 may hold such a lost value. Its first run is a full one.

Senders need not agree with each other. Until a sender starts to spread a key, what it sends home takes back only rows of the last version or its own additions, so no row at home falls below zero.
`Spread` forwards a retraction only when it has no copy of that value left, and then all remaining copies are at home.
A sender's list of spread keys stays short, because each new key must bring a fixed share of all the rows that the sender has seen.

## Other places with two routes

We read each of them for the same mistake, and found none.

| place | why an addition meets its retraction |
| --- | --- |
| `Gather`, and sums that combine at the sender | Nothing is saved on the way. Both routes end at home in the same run, and sums commute. |
| A join's relay | Both routes end in the same shards, which depend on the row and the saved census alone. Home is told of every relayed row, by a notice that cannot cancel. |
| A join's key that turns hot, or swaps sides | Each saved row is taken back from the place where it was read. |
| A join's results, on their way to a reducer | Under [its delta rule](join-delta-rule.md), all that it takes back is pairs that the last version had, so their order does not matter. |
| `HeadAndTail` | The saved head decides where a value lies, not a count. All copies of a value move together. |
| `MergeTree` | A value's path is its hash. Nodes only summarize values, which stay where they are. |
| `HeldRows` | Two rows cancel only if their routes are equal too. Otherwise both are sent, and the retraction is of a row that the last version had. |
| Spills, handovers and compaction | They regroup the terms of a sum, and digests are compared before and after. |

## Thresholds that tests can set

`Thresholds` is one value that the runner supplies and each task carries. `RandomPipelinesTest` draws it anew for every run, over random pipelines that now include
totals and ordered reducers behind them. These are the seeds that found the bug before it was fixed:

| the generator | seeds that fail |
| --- | --- |
| Every threshold low and random in every run | 0 of the 80 in CI; 2 of 1,000 |
| Two runs in three are calm: no new hot key, and no family too big | 0 of 320 |
| Besides, reducer keys that alternate between the family's and another | 1 of 320 |
| **Besides, a random share that makes a key hot, at most 12 partitions, and ample memory for four seeds in five** | **3 of the 80 in CI (26, 42 and 67); 24 of 1,000** |
| The same, with survivors marked and the routes not yet fixed | the same 3 of 80; 34 of 1,000 |

All of these failed with a row below zero, which is the loud form of the bug. `SpreadRoutesTest` has the silent one, in 1,120 records.
On the fixed code 4,000 seeds passed, and nothing else appeared.

An independent review then made the remaining thresholds of compaction, handovers, held rows and hot keys settable, which changed what each seed draws.
So it put the bug back, and did not tune the generator again: seeds 17, 27 and 74 of the 80 fail, and 11 of 400 with the mark removed as well.
After later changes to the draws, another review repeated this at `b25c046`: seeds 3, 14, 34 and 72 fail, with or without the mark.
The first review also added `ManySendersTest`, where maps, a join and totals send equal values to the same keys. One of its 10 seeds finds the bug.

**Wrong guess.** We expected low thresholds to be enough. But a key that has been spread stays so, and a family that was too big stays fully listed, so with thresholds that are always low
everything crosses once, in the first run, and never again. The generator names no particular sequence of events, but we did tune it while knowing the bug.
It finds that in one seed of forty, so a change to these operators deserves `-Dseeds=4000`.

With temporary counters we checked that the 80 seeds do cross the thresholds: 176 families outgrew a shortlist and 69 lists ran short, 6,619 retractions were forwarded home,
340 hot join keys went cold and 4 swapped sides, 669 tree nodes shrank to leaves, 392 runs did overdue merges, 26 segments were cut for size, and each kind of spill happened over a thousand times.

## The audit

| saved state | what it is now held to |
| --- | --- |
| Every set, including sums, trees and a join's census | Its old digest, plus that of what the counted attempts say they wrote |
| The values in `Spread` | The rows that it received, less the retractions that it forwarded |
| The list of spread keys, which routes retractions | It counts as many values as `Spread` has saved |
| Fingerprints | There are as many as kept records |
| A shortlist's cutoffs | Were already part of the digest of their totals |

This hashes no more rows than before, except for the forwarded retractions. We did not measure the effect of these changes on speed.

Some things cannot be audited by digests. A digest is linear in rows, and a sum, a tree node or a cutoff is not: the hash of the row "total 7" has no relation to those of
"total 3" and "add 4". To check such a row means to compute it again from all of its key's values, which is what an incremental run exists to avoid, and for a sum those values are not even saved.
So for these sets the audit catches a lost or doubled segment, but not wrong arithmetic. Digests also ignore partitions and routes, which is why the wrong minimum added up.
Such mistakes are left to the checks for rows below zero, to the random pipelines, and to `verify`, which sees them once they reach a table.
