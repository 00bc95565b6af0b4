# Pushing the limits

An independent trial of 0.4.0 raised each load until something broke. After the fixes, we aimed at ten times each breaking point. A load had to hold, or be refused clearly, and the server then had to publish again by itself.

## Method

All ran once, on four cores that two or three of these loads shared, with the quick compiler only. So the times are upper bounds. The job was `webindex`, on 2,000 small pages unless a row says otherwise.
*Local* and *S3* are one server, on a disk and on MinIO. *HDFS* is `cluster up` with four workers. A Python client with one connection for each sender made the crowds, for 30 to 40 s. After each load it replaced all 2,000 pages, and compared the four tables with its own computation. They never differed.

| load; where it broke | local | S3 | HDFS |
| --- | --- | --- | --- |
| kept versions, for `log`; 1,000 | 27,000: 20 s | 10,000: 228 s, [since halved](bugs/log-asked-four-times-whether-each-version-had-expired.md) at 1,080 | 1,250: 16 s |
| age of the version that 90 readers use; 2,700 | 27,000 in 256 MB: [starved other reads](bugs/reads-of-an-old-version-took-all-turns.md), and now does not | 10,000: no lack of heap. Not repeated after that fix | not tried |
| the same for one reader; 3,100 | 27,000: 15 s, then 2 s | 10,000: 34 s, then 3 s | 1,250: 4.5 s, then 0.02 s |
| open connections; 1,980 in 256 MB | 19,800: held | 19,800: held | not tried |
| uploads at once, with 300 threads; 400 | [broke](bugs/a-crowd-of-uploads-took-all-threads.md). Now 4,000 get 200 or 429 | 4,000 held, without a limit on threads | the same |
| files in one `submit`; 150,000 | 90,000 [broke](bugs/a-batch-of-many-files-failed-only-once-all-were-sent.md). Now 1.5 million are refused, after 6 minutes of listing them | not tried | not tried |
| followers of `changes`; 400 | 4,000: 4 versions behind | 4,000: 1 behind, but a tick took up to 19 s | 4,000: 32 behind |
| senders of tiny uploads | 6,000: 510 a second, and 429 | 125 a second | 215 a second |
| pending batches; 429 at 170,334 | 128 MB: 429 at 22,649, and a run of 3 s | not tried | not tried |
| changed pages a second, of 100,000; 6,000 | not tried | not tried | 58,600 for 40 s, and caught up 5 s later. Checked only after their deletion |

The crowds on S3 and HDFS ran before the limits on requests followed the heap. A tick cost 30 to 50 core-milliseconds on the disk, and 80 to 120 on S3, from the first thousand versions to the last. The heaps held 34 to 42 MB at 21,000 and 7,000 versions.
A server of 128 MB met tiny uploads, followers, large uploads and 9,000 connections at once. It closed many connections, and did not run out of heap.

## What was not reached

- Tenfold ages on S3 and HDFS, which take hours to make. Nor did we reach 15,000 followers, the limit of pending batches in a large heap, or any load on Amazon's S3.
- On a remote storage, `log`, a first old read, the check after a full run and a backup's checks each read the versions one after another. That is linear, but each request adds its latency. A full run and its check took 165 s on S3, and [batches no longer wait for the check](bugs/batches-waited-for-the-check-after-a-full-run.md).
- Without a token, each new connection has its owner looked up in the system's table of sockets. So 7,000 took a minute, where 19,800 with a token took 10 s.

## A loss of power on S3

[One trial](clients-record.md) had two versions in 335 s after all power failed, at a load of over 400. We killed all processes of a cluster on MinIO under uploads, three times. The next version came 19 to 34 s after `cluster up`, and no later gap was over 5.1 s.
So nothing in the bucket held the new processes up. That does not explain the stall, and this trial dropped no unsynced writes.

## Backups

With 50 ms added to each request, a backup to a bucket had 32 puts under way at once. With 6 s added to each put of an upload, a backup of 3,769 pending batches took 15 minutes, beside runs and `clean --keep 1`. So its halt outlasted the lease of ten minutes. It put each upload once, and the copy published them all.

## The cost of a small version

The default hour of versions still [makes a small store many times as large](many-versions.md#what-is-left). Of a version's 60 kB, its log entry took 25, its state 24 and its input 10. Two folders of 4 kB are part of that. We measured what could be saved on the entries, and built none of it.

| option | an entry of 26 kB becomes | verdict |
| --- | --- | --- |
| zstd for each entry | about 14 | a fifth of the version, for a change to every reader of the log |
| zstd against the epoch's first entry | 5.5 | one damaged entry would take 31 others, and the newest version with them |
| clean-up packs each old epoch | 2.1 | a second layout for backup, repair and erasing to know |

Even entries of no size would miss the goal of three times. Two folders and two files take 16 kB of an ext4 disk, so old input would have to be packed too, and input cannot be computed again.

### A last attempt before 0.5.0

Release 0.4.0 promises that each version can be read, followed and rolled back to for an hour. So a limit in bytes or in number is out, and only a cheaper version is left. We took the two stores of the open bug's script, with 1,000 versions each, and rearranged copies of their files on ext4 as each design would. The product cannot read those copies.

| design | default, MiB | `--keep 48`, MiB | ratio |
| --- | --- | --- | --- |
| today's | 34.2 | 6.8 | 5.0 |
| no folders for a draft | 26.5 | 6.3 | 4.2 |
| zstd for each entry | 29.5 | 6.4 | 4.6 |
| both | 21.8 | 6.0 | 3.6 |
| entries, input and state each packed for 32 versions | 10.3 | 5.9 | 1.7 |

Only packing meets the goal of 3. But a version names its files by path, and its entry is written once. So packing means that clean-up moves kept input and deletes log entries that are still needed, beside readers, backups, erasing and repair, which would all need a second place to look.
That is a new commit protocol for data that cannot be computed again, and it has no model. We left the bug open, since it costs only disk, and `--keep` bounds it.
Nor would packing end it: a packed version still takes 4.7 kB, so the ratio is 3 again at about 2,600 versions, and an hour may have ten times as many.
