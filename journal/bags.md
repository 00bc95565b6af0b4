# Bags: shuffling a record's small rows together

**Replaced** by [Lists, and rankings on bytes](lists.md).

A page of the synthetic crawl makes over a hundred rows such as `(a.com, cat)` for `term counts`. Version 0.1 routes, hashes, sorts and merges each of them,
although nearly all go to the same partition. A profile of 0.1 put the whole path of the terms at a third of a build, and we estimated that sending them as one value would save a fifth.

**It saves far less: 3 to 9% of a build, and no more of a day than we can measure.** This page says why, and why we kept it.

All figures are CPU time on 4 cores of a very busy virtual machine. Runs made one after another differed by 25%, so the variants ran at the same time on the
same cores. Variants that ran together always gave tables with the same digests.

## The design

The rule needs no new API. Published totals already live by their key's first field, so the planner puts a `BagRouter` before them. It packs consecutive rows
of one record that share this field into one row, the bag. Packing comes after the step in which a changed record's old and new rows cancel, so a bag holds only the difference.

- The receiver merges bags, sums those of one first field in a hash table, and sorts only the different rows. A table of 16 MB, or a 32nd of the task's memory, is spilled.
- The sender ships the first 64 bags of a first field as they are. It sums the rows of any more, as a combiner would.
- The rows of a hot first field are unpacked and spread by their whole key, as before.
- The audit's digest is taken of the rows in a bag, so it covers unpacking as well.
- Saved state does not change, and no operator sees a bag.

We did not build the alternative of an API for "a key and its subkeys". It could also save encoding the first field again for each row, but the whole of the
encoding of terms is only 3% of a build, and every job would have to ask for it.

## `webindex`

Core-seconds for 500,000 pages through a server, with gzip uploads. The day is the mean of 12, after 4 to warm up, with compaction.

| | 0.1 | before bags (`5ad1755`) | with bags (`c9ba17b`) |
| --- | --- | --- | --- |
| build, two rounds | 89.3, 81.1 | 89.2, 85.9 | 86.9, 78.3 |
| day, two rounds | 4.29, 4.05 | 4.38, 4.01 | 4.35, 3.97 |

The profile of the first version (`1453c3c`) shows where the estimate went wrong. These are samples of one build, for the rows of all steps:

| | before bags | with bags |
| --- | --- | --- |
| adding rows to sort buffers, and finding hot keys | 1,510 | 970 |
| sorting and sending | 2,554 | 1,763 |
| merging at the receivers of totals | 1,275 | 515 |
| packing, and summing in hash tables | 0 | 1,809 |
| the whole build | 19,441 | 18,680 |

Our wrong guess was that the rows' journey was most of the cost. Each mention must still be made, encoded, hashed into its record's trace, and looked up in a hash table.
And terms repeat too little within a domain for that table to remove much: `term counts` still receives 22 million different rows. Each of those is sorted, written,
decoded and ranked for the top 20, as before. What remains is flat: no method on this path takes more than about 4% of a build.
In a day, sorting and shuffling were under a tenth of the cost to begin with; compaction and lookups take more.

## Other jobs

Each of these makes 12 million rows for one published total, in a new JVM. The figures are the cost of a full run against the engine before bags, one for each round.

| a record's rows | always packing (`078ac6f`) | packing on trial |
| --- | --- | --- |
| never share a first field | 1.13 | 1.02, 1.07 |
| share it in threes; 2,400 keys in all | 1.18 | 1.13, 1.06, 1.13 |
| share it in tens; 2,400 keys in all | | 1.17, 1.03, 1.05 |
| share it in tens; 5 million keys | | 0.85, 0.81 |
| all have one giant first field | 1.01 | 1.00, 0.97 |
| `wordcount`, to which the rule does not apply | 1.02 | 1.00 |

So a sender now watches 4,096 rows, and stops packing for 15 times as many unless half of them were in bags of 8 or more (`Trial`).
**Small jobs that bags do not help still pay a little.** In the profile of the second job, most of that is the JIT compiler's work on the added code.
We kept bags because they gain most where a job is little but such counting, and the keys are too many for a combiner. The giant first field also builds in a heap of 160 MB.

At first a hot key's bags counted against packing (`eb86e87`). But a task maps the pages of a domain one after another, so each run of a hot domain paused packing
for the pages that followed. A build cost 89.5 core-seconds that way, and 85.1 without the mistake.

## Smaller trials

These are profile samples of a build of 200,000 pages, out of about 10,800, in one run each.

| trial | result | kept |
| --- | --- | --- |
| Pause the sort buffer's search for an equal row while few are found (`2f92ddb`). Rows such as links never repeat, and the search seems to miss the cache | adding rows fell from 597 to 411 | yes, with the same `Trial` |
| 32 buckets in a sort buffer instead of 256 (`c7af79b`) | adding fell from 597 to 537, and sorting rose from 342 to 384 | no |
| Compare and copy short rows eight bytes at a time (`c7af79b`) | no difference beyond the noise | no |
| Ship 4, 64 or all bags of a first field before the sender sums them | the shuffle cost 0.98, 0.87 and 0.92 times the upload and parsing of the same run. Other settings differed too, so this is rough | 64 |
| The JVM's usual limits on inlining | 64.5 core-seconds against 46.3, mostly for compiling | no |

## A second search for a fifth of the build

With bags and [blob files](blob-files.md) together, we looked again for a build that costs 20% less than in 0.1. **We did not find it.**
All figures are for 400,000 synthetic pages on 4 cores, through a server, with gzip uploads. Every run gave the same digests.

Each row below is one round, in core-seconds, whose variants ran at the same time on the same cores. Only figures within a row can be compared, and differences of up to about 4% may be noise.

| 0.1 | bags and blob files | with the shortcut for domains | that, never packing bags | the shortcut and the striped pool |
| --- | --- | --- | --- | --- |
| 80.0 | 79.8 | | | |
| 76.8 | 81.0 | 78.4 | 80.8 | |
| 85.7 | 84.8 | | | 86.4 |

So a build costs what it did in 0.1. Bags saved 3% in the second round. In one pair of runs that each had the cores to itself they saved 15% (72.7 against 85.5),
but a third of that was in garbage collection and zstd, which vary that much between equal runs.

The profile (`async-profiler`, 16,479 samples, kernel time counted to its caller) is flat. No design that replaces one of these parts can save a fifth:

| part | share |
| --- | --- |
| `term counts` at the receiver: merging and summing 8.5, decoding and ranking 5.8, writing 1.9 | 18% |
| parsing pages | 12% |
| the terms' rows at the sender: encoding 2.3, the trace's hash 1.5, packing and routing 5.5 | 12% |
| the links' rows at the sender | 11% |
| the JIT compiler, whose share should fall in a larger build | 10% |
| keeping the records, of which zstd takes 5.5 | 7% |
| the upload | 6% |
| garbage collection, mostly copying blocks that wait for the next stage | 2 to 6% |
| scanning, sieving and fetching | 4% |

The audit's digest of the rows in bags takes 1.2% at the sender. Taking it once for each bag would no longer cover unpacking, so we left it.

Two changes stayed. Each shows in the profile, but neither shows in the totals above.

- **A thread gets back the zstd context that it used last** (`ContextPool`). The one shared queue passed each context from thread to thread, and so its tables from cache to cache.
  Writing bodies took 1,021, 1,651 and 1,764 samples with the queue, and 1,111 and 1,067 with the striped pool. The cause is our inference: we did not count cache misses.
- **A link that stays on its page's host looks up no domain.** `Domains.of` took 473, 524 and 590 samples before, and 310, 319, 446 and 511 after.

These trials failed. They were switches of one line or JVM options, run once each, and were not committed.

| trial | result |
| --- | --- |
| Promote survivors at once (`AlwaysTenure`); the same with a young generation of 256 MB | 76.7 and 74.5 core-seconds against 74.2 |
| Hold at most 32 MB of a stage's blocks in the heap, and spill the rest | 76.7 against 76.4 |
| Let the maps read bodies of 2 KB where the batch has them, as they do large ones | 76.9 against 76.4. The reads took 1,234 samples, and the fetch that they replace 356 |
| zstd at levels -1 and -5 for the first write of bodies | 1,410 and 974 samples, against 1,021 to 1,764. The store grew from 790 MB to 874 and 932 |
| Encode strings in a loop without an early exit | 833 and 853 samples against 804 |
| No AVX-512; no uncommon traps; fewer loop optimizations | 82.5, 84.9 and 80.1 against 81.8 |

We did not try summing across pages before the sort buffer, saving a family's terms and counts as columns, or ranking counts without decoding their rows.
The last two aim at the 8% for decoding, ranking and writing.
