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

**A file that may be a renamed one stops the source.** Known by its path alone, a moved or compressed file was taken again, and undid newer values. `Lookalikes` has the rule.
It never skips by itself, since on S3 a move cannot be told from a deletion and a repeat. It costs the leader a short read and two more marks for each file.
On a busy machine, syncing 10,000 local files of 10 KB went from 5.5–5.8 s to 6.4–7.5 s. The lookups of marks were then sorted, whose gain has not been measured.

Most options below were reasoned about, and not built.

| option | why not |
| --- | --- |
| The last name or time as a folder's position | Files arrive in any order, so late ones would be lost. |
| A batch for each file, with its name as the id | An id is spent for ever, so nothing could be replayed, and a change would show only by reading the file again. |
| Keep each version's own set of files | The operator may choose to replay after the rollback's target has expired. |
| Know a file by its content alone | A, B, A would be skipped or stopped. |
| Hash whole files to find renamed ones | The leader would read all that the workers parse. |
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
The source's time includes adding it and a second, empty look. Two of nine stack samples were in the search of `/proc` for writers, which each batch of local files makes. The rest is not traced, and HDFS and S3 are not measured.
