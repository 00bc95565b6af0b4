# Backup and `verify` at size

## Backup

A review found two limits by reading. We fixed both (`c1092ad64`), and timed neither.

**One stream for each folder.** Only the folders were copied side by side, and a build writes all its files to two. A local store was copied wholly in one stream, even to a bucket, since the source decided.
`FolderCopier` now goes level by level, so all files of all folders share the remote side's 16 or 32 calls. Large files in flight are bounded by the heap. Copying between two local disks stays in one stream.

**The halt lapsed.** It keeps clean-up from the pending uploads, and was renewed only between attempts. So uploads that took over ten minutes to copy were tried a thousand times.
It now renews itself. That alone would have been wrong: a renewal also brings back a halt that a cleaner has ended, and the backup would have missed the gap. So `Pin` counts the renewals that found it gone.

One machine still does all the copying, so 160 TB take as long as its network needs: 1.5 days at 10 Gbit/s.

## `verify`

On 500 machines it took 655 s, against 405 in the trial before. It followed a run that had changed 25% of the pages, so the state was not yet compacted, and compaction ran beside it. Its checks of the files took 228 s.

The check of the segments was a compaction whose output was encoded, compressed and thrown away. It now only adds up the rows (`DigestTask`), and reads up to 2 MB at once.

| both checks of 100,000 pages, one thread, three JVMs of each commit in turn on a busy machine | before | now |
| --- | --- | --- |
| core-seconds, second pass | 2.16, 2.23, 1.53 | 0.94, 1.12, 1.14 |
| third pass | 1.29, 1.57, 1.23 | 0.83, 1.01, 0.82 |
| reads | 1,088 | 633 |

**CPU time was not the main cause.** At this rate a task of that trial computes for about half a minute, so the rest must have been reads from HDFS. We have not measured the change there.

**We kept its 334 tasks.** Background work leaves a quarter of the cores to runs, by having no more tasks than that in a stage, and 367 cores hold no fewer than 6 of the 2,000 partitions each. The trial of 405 s had that rule too.
Shorter tasks would cut the tail, where one map took 223 s against a median of 146, but Spark cannot cap a job's cores, so they would queue in front of runs. That map was not hedged since it stayed under twice the median.
