# The Iceberg sink

## The problem

An export writes every row, so a lake that wants each version pays for the whole table each time. Iceberg can take a change alone, but three things are in the way.
A delete must name a file and a position. A commit covers one table. And the usual way to write it needs Hadoop, which one machine does not have.

## What was decided

**Deletion vectors, and an index beside each data file.** The index is one of our segments with the same rows, whose weights are their positions. Lookups and compaction read only indexes, and export's writer makes the Parquet.
So the module needs `iceberg-core` alone. The price is room: the indexes take twice as much as the Parquet files.

**A step commits in a table of its own, and is then carried out.** That commit names a file with all the step's changes. Any process can give each table its snapshot from that file, on condition that the table has not changed.

These options were reasoned about, and not built:

| option | why not |
| --- | --- |
| Equality deletes | They need no index, but some readers refuse them, and in a study the others were up to 30 times slower. |
| Position deletes of format 2 | More readers take them, but each commit needs a delete file for each data file. |
| Ranks in the store's own segments as positions | The store would have to keep segments that it has compacted, for as long as the lake does. |
| The checkpoint as a table property | The REST protocol has conditions on snapshots, and none on properties. |
| Commit table by table, and resend after a crash | Some tables would have a tag that the others never get. |
| Compaction as a separate commit | A frozen leader's compaction could move rows after the next step's writers had found their positions. |
| Drop a table that the job no longer has | A drop takes no condition, so a frozen leader could drop a table that has come back. It is emptied instead. |
| A version hint in a bucket | A late write could set it back, and pyiceberg trusts it. |

## A catalog can go back

An independent review put a lake's metadata back, as a restored catalog does. The sweep trusted its earlier list of unused files, and deleted those of the current snapshot. It now deletes only what is listed and still unused.
If the files had been swept before the restore, the sink stopped for good, since its checkpoint's new snapshot read the old one's manifest list. That snapshot now has no parent, and a table without its manifest list is loaded again. Both fixes took about ten lines.

A dropped or restored folder also frees numbers, of metadata files and of steps. A frozen writer that woke there could create the highest file, and so show readers the table that was gone.
If its step's number had been used again, the sink built on those rows for good. So no number is trusted alone any more, which took 35 lines:

- A commit stands only while its base's file still holds that base. The writer checks before and after it writes, and takes its file back if the second check fails.
- The checkpoint names the version's id beside the step, and a table with another id is loaded again.

In a bucket, a writer that freezes just between its check and its write still shows its file for a moment, or until the next version if it then dies. That snapshot has the right rows for its tag, or lacks its files.
[A staged file](bugs/a-frozen-iceberg-writer-shows-an-older-snapshot.md) closes that gap in a folder. [A bucket needs a catalog](iceberg-commits-in-buckets.md).

Iceberg refuses to expire the snapshots of a table with `gc.enabled=false`, which stopped the sink. Such a table now keeps all its snapshots and files.

## Measured

`qa/connector-tests/iceberg-cost PAGES` takes 48 ticks of `webindex` into a folder. It compares them with 48 times the cheapest of three Parquet exports.
No large file wears out within 48 ticks, so the ticks are also charged their share of later rewrites, about a tenth of a load. The million pages had three runs, and the others one.

| pages | design | core-seconds: 48 ticks; one export | share of the time | share of the bytes written |
| --- | --- | --- | --- | --- |
| 100,000, busy machine | first | 44; 8.5 | 1/9 | 1/25 |
| 400,000, busy machine | second | 48; 26 | 1/23 | 1/32 |
| 20,000, busy machine | third | 29; 2.4 | 1/4 | 1/25 |
| 1,000,000, quiet machine of 32 cores, at 4b8444226 | third | 45, 43, 48; 61, 56, 61 | 1/54, 1/53, 1/52 | 1/34 |

So a million pages meet the required 1/30, and miss the goal of 1/100. The time is processor time: by the clock a tick took 0.4 s, and an export on all cores 2.2 s.

The first design split a small step by partition, as other sinks do, so each table got four tiny files a tick, which were soon merged. It also rewrote a small file once a fifth was deleted, which busy keys did at once.
The second gives each table one writer, and lets small files wear down to a quarter. The third also stops looking for a key at the newest file that has it. What each of these changes gains by itself was not measured.
Much of a small store's cost is fixed: at 100,000 pages, 11 core-seconds went to the JIT compilers, and 6 to the kernel.

## Open

The leader compacts, on up to eight threads a table, and before the version shows. At billions of pages that work belongs on the workers. In a bucket each changed key costs a request, which has not been timed.

## In short

Over 48 small batches of `webindex` on a million pages, the sink took 1/52 of the processor time of exporting each version, and wrote 1/34 of the bytes. That includes an estimate for later rewrites. Smaller stores gain less.
