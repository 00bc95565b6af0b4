# Taking the NameNode off a tick's path

**The problem.** [On 500 machines](where-the-time-goes.md), a tick's maps waited for their file for 53% of their time, and its last stage for 64%. The commit and its notice took 0.94 s. All three queued at one slow NameNode.

**The question for many machines.** With 400,000 pages on each worker, what does each change gain in a warm tick, when the NameNode is healthy and when it is slow? And what is cold in the first tick after a build?
On one machine the round trips are free, the cores are shared, and every replica is local. 24 workers are enough for that.

**A run got 0.4 s shorter with a healthy NameNode, and 0.7 s with a slow one. The first tick still takes 4.9 times a warm one, where the must is 3.**

## The calls that a run waits for

`BlockPlacer`'s logger, at the level `debug`, has a line for each call. R is a call that reads, and J one that is journalled, which costs about two R.

| who waits | before | after |
| --- | --- | --- |
| a scan, for each pack | R | R |
| a map, for each file with old bodies | R, and then one read from a DataNode after another | none, unless its last reads are still under way |
| a map, for its file | 3 J + R | none |
| the last stage, for one or two files side by side | 3 J | J |
| the commit, for the draft's seal | 4 J + 3 R | none |
| the commit, for its entry | 4 J + 6 R | 2 J + 4 R |
| a client that waits at a follower | 3 J + about 15 R | 2 J + about 11 R |

The NameNode still gets three journalled calls for each file. But two come during the fetch stage, when it was idle, and the maps' third while the reducers run.

## What we changed

- **Files are opened ahead** (`OpenedAhead`, `EarlyFiles`). The task that finds a shard's changed keys creates its two files, takes their blocks and sets up their pipelines. The leader does so for the version's entry. Hadoop asks for no block until it has a byte to send, so the file's magic number goes first.
  Such a file is only the first attempt of a hedged write. After a crash it is one more file that no version names, or one more staged file in a log's epoch.
- **A writer no longer asks where its file is.** If the block kept its generation stamp, no DataNode left the pipeline, and each acknowledged the end after its sync. Otherwise the writer asks, as before. It also knows the file's id for a rename.
- **The maps' file is saved in the background** (`DeferredWrites`, and the model `saves.pml`). Its bytes also travel to the shard's last stage, as derived state did already. That task waits for the write if it runs in the same process, and otherwise saves a copy, which the version then names.
- **The bases of differences are checked side by side** (`OriginalBodies`, `Replacements`). [That check](bugs/a-new-record-rests-on-a-base-that-only-a-cache-has.md) read each edited record's old body from HDFS, in turn. It was the maps' wait for reads. Now up to 256 rows wait in a queue, and one whose base is damaged is still written whole.
- **A tick's draft is not marked, and so needs no seal.** The mark lets another process free a killed run's files before the next version does. It is now made only if the batches, or the compaction's budget, reach a 16th of the state or a 32nd of the free room. A process's first run, a full run and a sliced one are marked as before.
- A status reads its three logs side by side. A write that waits for `complete` is hedged as late as one that waits for `addBlock`, since another pipeline would meet the same NameNode.

## Each change's gain

24 workers of one core, 20 of them in pairs, had 9.6 million pages, and 1% of all attempts failed. A patch switched the changes by the version's number, so 85 ticks took turns on the same machines. `verify` agreed at the end.
For the second half, the NameNode's machine delayed all that it sent by 30 ms. That shows the calls in a row, but it is no queue of 400 writers. The figures are seconds: medians of 7 to 9 ticks, with their range.

| healthy | from the scan until seen | map stage | a map's reads | its file | last stage | its file | commit and notice |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 1.90 (1.55 to 2.21) | 0.44 | 0.054 | 0.082 | 0.38 | 0.125 | 0.33 |
| opened ahead, no asking, and the seal beside the manifest | 1.73 (1.46 to 2.32) | 0.47 | 0.056 | 0.045 | 0.31 | 0.089 | 0.15 |
| in the background | 1.58 (1.34 to 2.05) | 0.34 | 0.058 | 0.001 | 0.34 | 0.111 | 0.22 |
| checks side by side | 1.75 (1.39 to 2.31) | 0.40 | 0.034 | 0.080 | 0.34 | 0.119 | 0.25 |
| all three | 1.49 (1.27 to 2.15) | 0.32 | 0.037 | 0.001 | 0.30 | 0.083 | 0.18 |

| slow | from the scan until seen | map stage | a map's reads | its file | last stage | its file | commit and notice |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 3.86 (3.47 to 5.01) | 0.78 | 0.126 | 0.351 | 0.59 | 0.361 | 1.68 |
| opened ahead | 3.50 (3.02 to 3.56) | 0.62 | 0.134 | 0.124 | 0.41 | 0.169 | 1.30 |
| in the background | 3.56 (3.27 to 4.12) | 0.44 | 0.130 | 0.001 | 0.53 | 0.373 | 1.64 |
| checks side by side | 3.69 (3.41 to 4.30) | 0.70 | 0.024 | 0.355 | 0.55 | 0.364 | 1.67 |
| all three | 3.20 (2.76 to 3.82) | 0.37 | 0.031 | 0.001 | 0.43 | 0.175 | 1.40 |

The healthy totals overlap, and their commits differ by 0.1 s even where nothing was changed. The medians of the tasks' own waits are the firmer evidence.
That trace showed the seal as 10 of the commit's 18 R, so the rule for the mark came afterwards. On the same machines with a new store, commit and notice then took 0.12 s (0.09 to 0.19), against 0.18 (0.13 to 0.27). That build had others' changes too, and was not alternated.
In it a worker and its DataNode were killed during a tick. The run took 2.1 s in place of 1.4, because the partner ran both shards. The last stage's slowest files took 0.16 s, and `verify` agreed.

On one machine of 32 quiet cores, a build with all this switched off took turns with the same build, three times each. A tick uploaded 40,000 pages, of which 2% had changed, and all digests agreed. We did not compare on S3.

| the median tick, from its last acknowledgement until seen | off | on |
| --- | --- | --- |
| a cluster of 6 workers on HDFS | 0.50 (0.47 to 0.53) | 0.38 (0.37 to 0.41) |
| its map stage | 0.123 (0.121 to 0.126) | 0.068 (0.068 to 0.070) |
| one server on a local disk | 0.180 (0.177 to 0.191) | 0.176 (0.159 to 0.178) |
| core-seconds of both, with their starts and builds | 610 (605 to 643) | 615 (611 to 643) |

## Options that lost

None of these was built.

| option | why not |
| --- | --- |
| The worker reports "saved" later, and the commit waits for it | A worker that is lost or frozen in between would restart the run. The bytes in the exchange cost about 200 KB a task, and need no message |
| `hsync` without `complete` | A version would name open files. If their writer died, the NameNode would give them a false length for 20 minutes, also to a backup, and would not copy their blocks |
| A copy under the first file's name | The first writer may still finish or tear that file. The model shows it |
| Keep the locations of files from run to run | The check of a base exists to notice that the store has lost it, and a file that was moved away keeps its blocks |
| Check the bases at the task's end, and retry on damage | With 1% of failures, nearly every stage ends with a retry, which would have had to check in turn |
| Seal the draft as the last stage begins | A sealed draft cannot be given up, and a run may still start again as a full one |
| `dfs.namenode.file.close.num-committed-allowed` | No `complete` was repeated in the first ticks, whose calls we counted. The audit log was off already, and the edit log asynchronous |

## What it costs

- For some milliseconds after a file is finished, the NameNode may know only one of its replicas, as was always so for derived files. A reader that comes then has none to hedge with, and a file in the inbox is copied instead of taken. Tests that look at once now wait for the reports.
- A killed leader's tick stays on the disk until the next version: at most a 32nd of the free room, by its batches' size.
- A log's staged file exists for up to 30 s. A foreign tool may copy it with the store. If that copy replaced the store between a commit's last look and its rename, the rename would take the four bytes, and the entry would be damaged. Our own copies leave out staged files.

## The first tick

| ten seconds after the build | median upload | last upload | run | seen | a warm tick |
| --- | --- | --- | --- | --- | --- |
| before, once | 3.2 | 6.4 | 5.4, and 2.0 for the last upload | 14.5 | 2.6 |
| after, once | 2.4 | 3.5 | 8.2 | 12.1 | 2.5 |

- **Caches were filled at full speed beside the uploads.** The worker with the last upload was fetching its shard's files. Now a step of the warmer waits for up to a second while an upload is under way.
- **Hedges ran on partners whose caches were cold, and kept their threads after they had lost.** Two stages waited about 2 s each for such a worker. We think that it was the prefetch, which did not look whether it was wanted. It now does, but that was not measured, and has no test.
- **The uploads' code is cold.** Workers without a shard took as long as the others, and compilers had a fifth of all cores. The runs beside a build warm only the tasks, and nothing warms a worker that has restarted. That is left.

## What stands in the way

- The last stage's file still takes 0.085 s: a megabyte through three one-core machines, their syncs, and `complete`.
- The notice is now the longest chain of calls. A follower confirms the version to end its wait, and again for the status. To end the wait on an unconfirmed look would save about 4 R.
- The first reducers wait for reads for a fifth of their time. Those are lookups in the local cache that miss the operating system's page cache, one at a time.
- The edit log is rolled every 5 s, under the NameNode's lock. On a crowded disk we once saw all calls wait 0.7 s, we presume for that. A longer period would keep a JournalNode that missed an edit out for longer, so it stays.
