# Lists, and rankings on bytes

## The problem

In a warm full run of `webindex`, the terms took 20% at the sender and about 20% at the receiver. Each of 24 million mentions was buffered, sorted, hashed and merged as a row.
Each of 9.6 million totals was then decoded twice, copied between modules twice, and encoded again for its rank.

## What we built

Lists are now [made in the sink](rows-less-often.md), without `ListPacker`.

**Lists** (`ListPacker`, `ListUnpacker`, about 330 lines with their wiring). Unlike [bags](bags.md), which took twice the lines, the receiver has no hash table: it sorts a prefix's suffixes with the usual radix sort.
Packing comes after a record's output hash, so saved state is unchanged. The audit's digests first covered lists as they were sent, so a bug in packing or unpacking would have passed. They are now of the rows before packing and after unpacking, which takes fewer lines, and one more hash for each row.

- A sender samples 8,192 rows in every 262,144, and packs only if runs are long and keys seldom repeat. Otherwise a job with few keys would lose its map-side combine.
- Hot keys take the skew path as before, and that path never packs, since one receiver would have to sort all that it sends.
- The receiver first merged all spills of a prefix at once. An independent review filled a heap of 100 MB with 80,000 keys of 24 kB under one prefix, which are too few to be hot. Spills are now merged in passes, like blocks, and the three merges of a channel with lists share one budget.
- Only published totals with a key of several fields take lists. An operator that saves rows as it receives them needs their own digest for the audit.

**Rankings on bytes** (`FieldTracer`, `Projections`, `RankedRows`, about 400 lines). The planner follows the bytecode of the key and value functions, and of the records' constructors and accessors. One instruction that it does not know leaves the job on the path that decodes rows.
We did not add a ranking by field names to the API: deployed jars would not gain, and a record's constructor may change a field, which only its bytecode shows.

## What each gains

Servers ran side by side on a very busy machine, with 8 threads each, on 200,000 small pages, and ended with equal digests. Each figure is one round, and two copies of one variant differ by about 3%.

| | cold build | day | warm full run |
| --- | --- | --- | --- |
| lists and rankings, against `9c6ee86f` | 0.98 | 0.97 | **0.87** |
| lists, against that code without them | 0.98 | | 0.95 |
| rankings on bytes, likewise | 0.99 | | 0.93 |

The first row also has 2% from no longer making rows for a copy between modules that had no consumer.
By the profile, lists save nothing in a day, whose runs are short. [The page on the tick](tick-overheads.md#against-e6e3e644) compares the whole with the last release.

Each of these jobs makes 24 million rows for one published count and sum. The figures are its tasks' CPU time in a cold build, against `9c6ee86f`.

| first fields | values of each | rows in a run | cost |
| --- | --- | --- | --- |
| 50,000 | 100 | 12 | 0.72 |
| 30 | 100,000, in a heap of 200 MB | 120 | 0.85 |
| 40 | 60 | 12 | 0.88, which is noise, since so few keys are not packed |
| 100 | 1,000 | 120 | 1.01 |
| 50,000 | 100 | 1 | 1.02 |
| 1 | 5 million, in a heap of 200 MB | 120 | 1.10, 0.94; and 1.01 in 2 GB |

## What lost

| tried | a warm full run | code |
| --- | --- | --- |
| Append rows to pages, and gather each bin before sorting it, so that cache misses overlap | 1.01 | `89a6ca0c` |
| On top of that, copy short ranges as two whole words, and compare the first word inline | 0.99 | not kept |
| Remember the last row's first string, and its hash | about 1% of the samples | not kept |
| Pause the sort buffer's search for equal rows while it finds few | 0.98, as [before](redesign-deleting.md) | not kept |

**A warm build misses its target of 0.7.** What is left is flat: apart from the collector and `SortBuffer.add`, at 5% each, no method takes much over 3%.
Each mention is still made, encoded, routed and hashed for its record's output hash, which is 11% in all. Only an API that emits a key with its list could save that, and it would change the saved hashes.
