# Kept versions cost their changes

## The problem

In 0.1 a kept version held every file that it was published with. Compaction rewrites the same rows many times, and each generation of files stayed until
the last version that named it expired. After 30 daily versions the store was about 8 times the size of a fresh build, although a day changes only 2% of the pages.
The target is 3 times, and the goal 2.

## The options

| option | verdict |
| --- | --- |
| Keep versions by bytes as well as by number | It bounds the disk by giving up the history that was asked for. Not built |
| Compact less | Lookups get slower as stacks get deeper ([merges](merges.md)). Not built |
| Keep an old snapshot, and add the later changes to it | The store holds a second copy of the tables, which must be rewritten as versions expire. Not built |
| Subtract the later changes from the newest version (`9e2e41c`) | It writes no data of its own, since a table is a sum of segments and each run has already written its change. But a task puts tables and operator state in one file, so keeping the change keeps both |
| **The same, and large runs write their tables to files of their own** (`45b9135`) | Chosen. Small runs still write one file for each lane, because on HDFS much of a tick's cost comes with each file |
| Treat kept input in the same way | Not built. Input cannot be computed again, so a mistake would lose data, and its size is in the record bodies, which belong in blob files |

[The store's page](../docs/internals/store.md#old-versions) describes the result. Two further decisions went with it.

**Readers resume; they do not pin.** Until now a reader was safe for as long as its version was kept. Now its files can go a second after the next run.
The first build (`9e2e41c`) had an export pin its version when it missed a file, and start again. That broke the rule that commands which only read never write
to a store, so since `65b4f6e` every reader continues after its last row on the new files. This is safe because both sets of files add up to the same rows.

**The commit checks the delta, and does not trust the engine.** It records a delta only if the digests add up. A full run, a change of the job and a version that 0.1
published need no special case: they have no delta, so the version before them keeps its files.

## Measurements

A synthetic crawl of 200,000 pages (seed 77) went through a warm server on 3 cores of a very busy virtual machine, with one version for each batch. "Before" is the
main line just before this change. A fresh build of 0.1 takes 420 MB. Sizes include the compaction that waits for the next commit. They differ from run to run,
because what is compacted depends on timing, so each run is shown.

| MB after 30 days, all versions kept | `input/` | `state/` | against a fresh build |
| --- | --- | --- | --- |
| 0.1 | 1,081 | 2,164 | 7.7× |
| before | 1,081; 1,163 | 2,156; 2,160 | 7.7×; 7.9× |
| subtracting, with shared files (`9e2e41c`) | 1,202 | 933 | 5.1× |
| **with tables in their own files** | 1,147; 1,132; 1,109 | 841; 755; 717 | **4.8×; 4.5×; 4.4×** |
| a trial merge with blob files (`744753a`) | 398 | 754 | 2.7× |
| the same, with their dictionaries (`9567438`) | 284 | 734 | 2.4× |

**This change alone misses the target**, because old versions still hold the kept input that compaction replaced. With blob files it meets the target, and misses the goal.
Of what remains in `state/`, the 30 table deltas take about 9 MB each. The rest is the newest version, with its uncompacted retractions, the dead parts of its files,
and up to 100 MB of compaction that is not yet committed. After 60 ticks, with 48 versions kept, the store takes 495 MB where it took 527.

Before and after ran side by side on the same cores, twice. Costs include a clean-up after every run.

| | before | after |
| --- | --- | --- |
| a day, core-seconds (mean of 30) | 1.93; 2.02 | 1.98; 2.00 |
| a tick, core-seconds (mean of the last 48) | 0.246; 0.229 | 0.254; 0.234 |

The reads are two passes over one pair of these stores, in CPU time of the server. Old versions gave the same bytes as in 0.1.

| | before | after |
| --- | --- | --- |
| one key of the newest version, over HTTP, µs | 96; 150 | 78; 142 |
| one key, 30 days back | 176; 142 | 264; 252 |
| one key, 47 ticks back | 264; 156 | 348; 190 |
| streaming a quarter of all tables, 30 days back, s | 0.62; 0.67 | 1.33; 1.15 |
| the same, 47 ticks back | 0.74; 0.78 | 0.93; 0.96 |
| the last day's changes to all tables, s | 0.53; 0.51 | 0.24; 0.16 |

So runs cost up to 3% more, which is within this machine's noise, and the oldest version costs up to twice as much to read. Streams of changes got cheaper, since
they no longer read what compaction wrote between two versions. We did not measure reads on HDFS, where each of the extra segments costs a round trip. Nor did we measure
a server's first read of an old version in a very large store, for which it decodes up to 64 entries of the version log.

## What an independent review found

- A read that named its version passed a barrier to learn the checkpoints, so it failed while the storage could confirm nothing, as when a NameNode has lost its journal.
  In 0.1 it worked. Stale checkpoints are harmless, so a reader now confirms them only after it has missed a file.
- Of eight deliberate mistakes, the tests of checkpoints and old versions missed one: a reader that resumed within a partition gave its last row twice. The code was right, but
  their segments were so small that no read failed after a row. `ResumingCursorTest` now fails each read in turn.
- It upgraded a store of 0.1, and had two leaders publish 400 versions with rollbacks and full runs, while they were killed and paused and cleaned up continually. Pages, streams,
  exports, `verify` and backups of old versions all agreed with what was first read.

## Versions that only their age keeps

Release 0.3.1 kept every version for an hour. Each 65th held a copy of the state, to bound what a read subtracts, so a server that published on arrival had 11 times the store of `--keep 48` after 600 versions.
Now that bound holds only for the versions that `--keep` or a consumer keeps. An older one subtracts all later deltas, which is slower, but such reads are rare. A wider spacing was rejected, since the copies would still grow with the rate of versions.

With 3,000 pages and 600 versions of 6 pages each, the store fell from 11 to 5.7 times that of `--keep 48` (98 MiB against 17). The goal of 3 times is missed, and out of reach for this rule. One sampled version wrote 68 kB of table rows, 58 kB of operators' state and a log entry of 16 kB, so the table rows alone exceed that goal.
Only a limit in bytes on the default hour would meet it.

## What `--keep` cost in release 0.3

At `1390636b`, a crawl with new tokens in every fetch took 0.96 GB with `--keep 2` and 1.02 GB with `--keep 48`, for the same CPU time (one round of `qa/benchmarks/run daily --keep 2,12 --text`, on 8 cores of an AMD EPYC). When the crawler sent only text and links, the same day took 10 core-seconds instead of 63, and 0.35 GB.
