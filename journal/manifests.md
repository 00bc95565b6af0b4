# Manifests

## The problem

Each version's entry listed every segment. `qa/benchmarks/run commit` makes small runs on a state of a million segments, 100,000 blob files and 62,500 files with dead bytes.
Each of them wrote 62 MB. Encoding was the smaller part of its time: the run also put all segments into hash sets several times, and sorted them to look for overdue compactions.

## What was decided

An entry names immutable manifests, with a bitmap of the items removed from each, and lists only the newest items. [The store](../docs/internals/store.md#publishing-a-version) has the rules.
`State` kept its interface, so no operator changed. A run leaves the segments that it keeps in their order, so one pass that compares references finds what it changed (`ListEdit`).

| option, all rejected on paper | why not |
| --- | --- |
| A manifest for each range of partitions, as first planned | A tick writes to every range, so it would rewrite all of them or add a delta file to each. |
| Manifests of derived sets under `state/` | A store without `state/` could no longer say what it has lost, and clean-up would need two kinds of keeper for one state. |
| Entries as deltas, with a checkpoint now and then, as in Delta Lake | The checkpoint still costs 62 MB, and old entries could not be dropped with their versions. |
| A manifest in every commit | It is one more file to sync on the way to each version. |

Two more things were as large as the state:

- **The dead bytes of all files were one note,** of 4 MB in this load. There are now 16 notes for each draft's folder. Notes by a hash of the path alone would all be touched by one compaction.
- **The search for overdue compactions** now covers a window of partitions that follows what the run wrote (`OverdueWindow`). A state of under 16,384 items is searched whole, as before.

A version of over 1,000 batches names their range. Smaller ones still list their ids, which earlier formats need anyway, so that `history` reads no archive.

## Numbers

Single runs, on a machine with more busy threads than cores. The time is all that a run spends outside its stages. The three changes were timed only together.

| a run on | MB a commit: before | after, mean and most | median seconds: before | after, median and worst |
| --- | --- | --- | --- | --- |
| 100 keys, all changed | 62 | 0.03, 0.03 | 3.05 | 0.20, 0.35 |
| 125 shards, 400 of 10,000 keys changed | | 0.21, 0.30 | | 0.21, 0.35 |

The first load flattered the design: its runs took few shards, and no commit had to write a manifest. The second replaced it in the benchmark.
The goals of 0.1 MB and 0.1 s are not met. The 2,250 segments of 125 shards alone take about 0.1 MB.

## What still follows the size of the state

A run still passes over all segments a few times, to give them to shards and to add up their digests. Compaction between runs, clean-up and the choice of files to cache each still look at the whole state, off a version's path.
A manifest is a source of truth, so a version that added no input now depends on its folder under `input/` too.
At first the check of the logs read every kept version's manifests, so the loss of one that only an older version named stopped a restore. Such a manifest now counts as that version's input does.
Clean-up stopped at it too. It now leaves the folders on which that version decides, and sweeps the others.
