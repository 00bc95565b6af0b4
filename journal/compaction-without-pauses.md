# Compaction without pauses

## The problem

[Compaction gives way to runs](merges.md): it works in the pause after one, and the next discards the round in progress. That needs rounds shorter than the pauses. But a blob file ended only with its partition, and a job moved all of its bodies; a merge reads at least one partition of a set.
At 4 billion web pages a partition has 80 GB of bodies. A review predicted that under `--every now` compaction would never end, and would then stop a run.

`qa/benchmarks/replaced-pages` shows both. It gives one partition 2 GB of bodies in one file, replaces 45% of them, and then replaces 250 random pages in each batch, keeping 4 versions.
**We had not foreseen the worst part: each discarded try leaves its files until the next clean-up.** With a batch every second, the store of 2 GB took 19.4 GB.

## The result

A lone server on 8 quiet cores, with the two commits in turn. Each ran three times, and one run of each hit our time limit. `verify` agreed after each. Waits run from a batch's first byte until it is seen.

| | | median wait, s | slowest | in medians | most disk, GB |
| --- | --- | --- | --- | --- | --- |
| 100 batches, 0.5 s apart | `64199be5e` | 0.50, 0.39 | 2.27, 0.65 | **4.5**, 1.7 | 8.1, 10.9 |
| | now | 0.43, 0.42 | 0.65, 0.56 | 1.5, 1.3 | 6.0, 6.2 |
| four times the words and links, 50 batches, 0.7 s apart | `64199be5e` | 2.66, 0.52 | 4.35, 2.65 | 1.6, **5.1** | 4.3, 9.4 |
| | now | 0.62, 0.62 | 1.07, 1.05 | 1.7, 1.7 | 5.9, 5.8 |

The first run of `64199be5e` had a busy host, and fell behind. In the heavier load **the median wait is a fifth longer than in its quiet run**, probably because the compaction that used to be lost now gets done.
What is left of the disk's peaks is clean-up's period: without a pause of a second it comes every 30 s, and until then the uploads and the emptied files stay. After each one the store took 2.7 to 4.0 GB.

On a local cluster of two workers and a busy machine, with 1 GB in the partition and a batch every second, we have one run of each, and only the servers' times of their runs. Those of `64199be5e` had a median of 0.56 s and a longest of 4.3. Now they have 0.68 and 1.5.
With four times the words, five long rounds ran on the workers, the slowest of 65 batches waited 1.9 medians, and `verify` agreed.

## The changes

**Blob files are emptied in slices** (`3c9f090da`). A file's count of live bodies already allowed that, and the rest of a file is then the deadest, so the next job goes on with it, and needs no saved position.
A slice has 16 MB, but at least the rows of its partition, which each slice scans, and a 128th of its bodies, so that files stay few. That is 640 MB at the target, and a run takes no more than its own budget of it.
Only files under a quarter of a slice are joined, or slices would be joined for ever. A reader's windows now share 16 MB, since up to 512 files may lie over a partition.
Alone, with a batch every second, this took the disk's peak from 19.4 GB to 4.9. It stayed between 3.2 and 4.9 GB over 200 batches, which replace as many pages as the store has. Those two runs were on a busy machine, so their waits say nothing.

**A writer cuts within a partition** at 256 MB, or at a quarter of the partition's bodies so far. So 80 GB make about 25 files, and emptying one needs room for a tenth of them. We did not measure this alone.

**Each shard has its share of a round** (`CompactionBudget`). The budget was the whole cluster's, and the first jobs took all of it, wherever they lay. Only a test shows this.

**Long merges go on beside the runs** (`8d9975ca5`, `LongRounds`). Runs only add segments, so a sum of segments is valid in any later state that still has them. The obstacle was clean-up, for which a version names only its own draft's new files.
So a round writes to the draft of a version that is yet to come, twice as far off as the last round needed. That version takes the result, or drops it if it is late. Neither clean-up nor the commit has a new rule. An erasing run also abandons such drafts.
A server's run now waits only for merges of up to 8 MB, or six times the rows that it wrote itself. On a cluster those go to the runs' thread, or they would queue behind the long round. A command without a server still waits for all that is overdue.
The table above has both changes. `LongRoundsTest` shows that a run goes on while a round is held.

**A run looks for nothing overdue if the pause before it left no work.** With 400 shards that search took 0.1 s of each tick. Ticks without a pause still pay it.

**Lists are dealt to the shards in one pass** (`Shards.deal`), for the bases of markers and for blob jobs. Each shard had filtered the whole list. We did not time it.

## What lost

These were weighed by reasoning.

| option | why not |
| --- | --- |
| Only cut blob files by size, as the review proposed | Files of 16 MB would number 10 million at the target, and old stores keep their large files. Larger ones still fit no pause |
| A run tells the round's tasks to finish what they have | It waits for their files, and the workers need a new message |
| Rename a long round's files into whichever draft is open | In a bucket that is a copy, and the workers' caches lose the files |
| Move bodies beside the runs too | A run may replace a record whose body is moving, and both would retract its row |
| Save the key at which a slice ended | It saves at most the scan, and puts keys into notes |

## What is left

- A slice scans its partition's rows. At the target those are 200 MB or more, which a run of a few seconds would notice if it has no pause.
- A long round's result waits for its version, and meanwhile takes disk. If batches become rare, that may be long.
- A round in a pause is still discarded whole, with the tasks that have finished.
