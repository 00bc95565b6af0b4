# A warm tick was mostly waiting

**Problem.** On 260 one-core workers a warm tick's run took 8 s, of which a home computed for 1.35 s. We reproduced it with 2 homes of the same
density (1.6 million pages each) among 16 workers: virtual machines of 1 core and 4 GiB, whose speeds differ by up to a factor of two.
A wall-clock profile of one home's task thread was 70% waiting.

| samples in 50 s, which is 3 to 4 ticks | before | after |
| --- | --- | --- |
| the maps, on HDFS for old bodies and for opening their files | 200 | none listed |
| the scan and the fetch, on HDFS for uploads | 196 | 29 |
| writes to HDFS, including compactions | 130 | 148 |
| reads of the local cache that miss the operating system's page cache | 270 | 257 |
| all, including computing and waits too small to list | 1,275 | 850 |

The later profile has about a tenth more ticks in its 50 s.

## Three changes

**The warmer skipped files that it took for complete.** This was a bug, and the largest part. A cached copy is a sparse file with a count of the bytes that it holds.
The first page written to a copy set that count to the file's apparent size, holes included. A lookup begins at a segment's root, which is at the end of its file.
So a file that a tick probed before the warmer reached it seemed complete, and was left to fill by one miss at a time.
After 20 ticks, some 25 files of kept input on one home were still half empty. The count now grows only by new pages (a855980).
We had planned to have the sieve prefetch old bodies for the maps. That would have hidden the bug, and it was not built.

**The scan prefetches its small uploads** (9c9e5e0). A home had 8 uploads of 3.4 MB. It opened each of them once in the scan and twice in the fetch, and read each in
several pieces, all one after another. Now the scan hints every file of up to 16 MiB, and the executor reads up to 32 of them at once, each with one open and one read.
The fetch finds them in memory. The buffer takes a 32nd of the heap at most, and a file is used for 16 s. A reader waits until 2 s after the hint, and then, or after any failure,
reads the store as before. On a local store the hint does nothing. The price is that a small upload is read whole even if none of its lines changed.

An independent review added two limits, which the measurements below predate. A lane prefetches over 4 MiB of a file only if it needs a quarter of those bytes:
in a unit test, 64 lanes that shared one upload of 16 MiB asked for 520 MiB, and now ask for 34 MiB. And reads that are still under way have a budget of their own,
of the same size as the buffer, because a stuck read keeps its memory after its file is dropped.

**A task sends its small files side by side** (527f06a). The last stage writes one file of state and one of tables, and each takes several round trips to the NameNode and through a pipeline.

## Result

Median seconds, at 119d742 and at 527f06a, which also has [the new HDFS reads](full-runs.md). Both ran once, on the same machines with the same crawl.

| ticks | | the run | scan | fetch | maps | sums | last stage |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 to 14 | before | 4.52 | 0.20 | 0.71 | 1.63 | 0.72 | 0.56 |
| | after | 2.56 | 0.26 | 0.14 | 0.50 | 0.74 | 0.53 |
| 20 to 31 | before | 3.37 | 0.17 | 0.62 | 1.08 | 0.64 | 0.50 |
| | after | 2.41 | 0.26 | 0.13 | 0.51 | 0.68 | 0.48 |
| 33 to 37, with round trips of 20 ms | before | 10.31 | 0.91 | 2.78 | 3.51 | 0.79 | 1.45 |
| | after | 4.36 | 0.77 | 0.14 | 0.97 | 0.88 | 1.05 |

The side-by-side writes pay only when round trips are slow. The build took 131 s before and 129 s after. All 38 versions had the same digests in both runs, and `verify` agreed with the last.
The CPU time that a run reports fell from 2.5 to 2.0 s, but it counts only the tasks' own threads, and reading has moved to others. So we claim no saving in core-seconds.

## Not done

- **Lookups that miss the page cache** still wait about 0.7 s a tick, in 7,000 small reads. On such a machine 7,000 direct reads took 0.5 s one at a time, and 0.2 s four at a time,
  so prefetching might save 0.4 s. But operators learn their keys as they stream them. Each would need a second pass over its keys and the indexes, on the only core.
- **The first two ticks after a build** still run on cold caches: 34 s and 7 s, against 50 s and 10 s before.
- **Opening the last stage's files before it has rows** would save a few more round trips, but would hold pipelines open while the task computes.
- None of this has run on hundreds of workers, where the first packet to a peer can take seconds.
