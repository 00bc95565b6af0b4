# Sources

## The problem

Each team wrote its own loop around `submit`, and one job could not read another's table. Offsets in batch ids are not exactly-once:
offsets 0 to 2 were accepted, then a late 0 to 1 under its own id, and the old value was published.

## What was decided

**The log checks positions.** A batch carries `from` and `to`, and the committer compares `from` with the entry before its slot. A position names the batch that led to it,
so it never comes back, even after a replay. A source therefore needs no lock, and a failure counts only if the position has not moved meanwhile.

**A source pushes batches** into an `Intake`. One listing can then give many batches, and a source knows that a batch is durable when the call returns.

**The set of files is a Z-set of marks,** which grows like the archive of ids: a batch writes its own rows, and now and then compacts. Each row has the step at which it was written.
So a replay can rebuild the set of any version from the newest segments, and clean-up keeps only those.

**A file with the content of a taken one stops the source.** Known by its path alone, a moved or compressed file was taken again, and undid newer values.
The first fix guessed from the first 8 KiB, the time or size, and whether the original was gone. It missed copies, and stopped at sound files on S3.
No guess can work: `cp` of an old file and a new file with the same bytes leave the same folder. So the rule is now exact, and the operator decides, once or with the option `repeats`.
Whoever parses a file computes its checksum on the way, so the leader reads nothing more. The price is that A, B, A stops a source until that option is set.

Most options below were reasoned about, and not built.

| option | why not |
| --- | --- |
| The last name or time as a folder's position | Files arrive in any order, so late ones would be lost. |
| A batch for each file, with its name as the id | An id is spent for ever, so nothing could be replayed, and a change would show only by reading the file again. |
| Keep each version's own set of files | The operator may choose to replay after the rollback's target has expired. |
| Compare files by the hash of their records, which the parser has anyway | That hash depends on the job's fields. It would miss a copy after a deployment, and stop at files that differ only in an undeclared field. |
| Know a file by its inode | Inodes are reused, compression makes a new one, and S3 has none. |
| A source that returns its next batch | A backlog of a million files would be listed a thousand times. |
| Take waiting files in the order of their names | With random names, the result would depend on whether the source had been down. |
| One `--skip` for a rollback and for changed files | This was built first. A request that was repeated after it had ended the pause then skipped changed files too. |
| Replay positions with their batches in a restore | Archived batches have only receipts. The restore takes over the old store's last positions instead. |

## What it costs

Rows of deleted files stay. Each look lists the whole folder, which is what finds a changed file, so the time to notice a new file grows with the folder.

## Throughput

200,000 small pages in 8 local gzip files of 134 MB in all, one warm server, on a busy machine of 32 cores. Sources and 8 parallel uploads by `curl` alternated, five times after a warm-up.

| | uploads | source | ratio of the medians |
| --- | --- | --- | --- |
| a new `Ingest` for each batch | 0.33 to 0.87 s | 0.97 to 1.52 s | 0.42 |
| the server's own `Ingest` | 0.42 to 0.89 s | 1.01 to 2.18 s | 0.53 |

**This misses the target of 0.7.** The first guess, that a new `Ingest` lacks the cache of seen lines, was wrong: the two rows differ by noise. Sharing stays, since it bounds the heap.
Two of nine stack samples were in the search of `/proc` for writers, which each batch of local files made twice.

Two changes followed. A folder now searches `/proc` only if a read lease gives no answer. Kafka has up to 8 consumers in place of one (`8070c57f8`).
`qa/connector-tests/throughput` measured them on a quiet machine of 32 cores, with new pages in each of five rounds. The table has the median and worst milliseconds, and the share of the uploads' throughput.

| load | uploads | folder before | folder after | one consumer | 8 consumers |
| --- | --- | --- | --- | --- | --- |
| 200,000 small pages, plain | 280 to 289 | 1,106; 2,060 (0.26) | 662; 1,376 (0.42) | 2,034; 2,078 (0.14) | 911; 2,265 (0.31) |
| the same, gzip | 326 | the run timed out | 2,009; 2,062 (0.16) | the run timed out | 2,221; 2,317 (0.15) |
| 2,000 web pages, zstd | 211 to 224 | 514; 574 (0.44) | 439; 449 (0.48) | 735; 755 (0.30) | 599; 619 (0.35) |

Both sources still missed 0.7. Only the last row shows the two changes' gains cleanly: 15% and 19%.
In the other rows, both sources jump to about 2 s in later rounds, while uploads do not. That points to something that the sources share.
The leader's scheduler was suspected, wrongly: a sync has a thread of its own, and one that finds nothing takes 12 to 34 ms.

Two other suspects were removed together. All of a batch's threads queued for one output file, so a large local batch now has up to 8. And uploads always ran first, so the three ways now take turns.
One run of six rounds, with 50,000 plain small pages on a shared machine, gave these median and worst milliseconds:

| uploads | folder | Kafka |
| --- | --- | --- |
| 203; 339 | 219; 400 (0.92) | 394; 450 (0.51) |

**Kafka misses 0.7, and the cause of the jump is not proven.** It did not show at this size. A comparison with 200,000 pages on a quiet machine hit its time limit, so neither change's own gain is known. HDFS and S3 are not measured.

### Four more tries for Kafka

In a profile, Kafka's server took 1.7 times the samples of the uploads': 36% in the parser, 25% in the consumers, 21% in making lines, and 10% in the merge.
The commit "Try four variants of the Kafka source" (`186b34cdb`) ran each variant in a server of its own, in turns. These are the shares of the uploads' throughput in three runs, for 50,000 plain small pages on a quiet machine of 32 cores.

| variant | shares |
| --- | --- |
| as it is | 0.61, 0.55, 0.54 |
| fetches of 4 MiB, not 1 | 0.60, 0.51, 0.51 |
| consumers made side by side, with a short back-off | 0.61, 0.56, 0.52 |
| one whole batch, and no small first one | 0.61, 0.56, 0.53 |
| no conversion at all, which is unsound and only bounds what a single parse could gain | 0.59, 0.55, 0.55 |
| all four | 0.60, 0.61, 0.58 |

**Kafka still misses 0.7,** and no variant was kept. The second parse was the first guess, but it is spread over all cores.
Uploads take about 115 ms, and Kafka 215: 20 to connect, 20 for the first fetch, 17 to merge and to check the topic's id, 122 to accept two batches, and about 35 to add the source and answer the sync.
So accepting alone takes as long as the uploads. About 75 ms are paid once for a new source, and a longer backlog should come closer, which was not measured.
Not tried: parsing a batch while the one before it commits, which needs an `Intake` that takes two at once.
