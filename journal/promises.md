# The new promises under faults

The way in, the store's protocol and the running of small runs have all changed, and each new feature had met faults only by itself. So two independent reviews recorded all that clients
sent and got on a cluster, with the features at work together, and compared each answer with a model of their own. Every cluster had three workers on one machine.
The first review had a job of its own, and a way to run tasks that is now gone. The second added `webindex` and web archives to the same load.

## What the documents promise since 0.2

| promise | the check |
| --- | --- |
| An ingest process gives a server's answers, and may die at any time | most uploads went there, and a quarter were sent twice at once. Each process that was struck held unanswered uploads |
| A marker counts as its record. Early cutoff and differences change no result | pages were fetched again and again: mostly unchanged, else deleted, at an earlier revision, or changed only in what the first map drops. Some uploads paused for 25 s |
| A URL's page is what its latest definite fetch says | `webindex`'s four tables, and each kept page and date, with archives out of order |
| A stale revisit refuses its batch, or is listed under `refetch` | each answer and refusal, against the pages at the batch's place in the log |
| A watched folder's files count once, oldest first, also after a rollback with `--replay` or `--skip` | each of the source's batches is the next whole files, and none is left at the end |
| PostgreSQL shows whole versions, and ends at the newest | one statement reads all its tables and the checkpoint |
| A batch over several inputs is atomic. In an ordered input the greatest value wins | the model's tables |
| `at_least` gives that version or a later one, at most 5 s stale. Divided tables give the same rows | lookups, with a cache of 1 MiB |
| A refusal is final. A version has one id | no refused request is in the log, and all servers agree |
| A writer may sleep through a clean-up | the leader and an ingest process froze until their version had expired. On S3, puts of slots waited until an epoch of theirs was dropped |
| `restore --catch-up-from` brings all that followed the backup | each campaign's first backup was restored at its end |
| The earlier promises hold on S3, with standbys, manifests and the election through the store | every read, change, export and backup, amid rollbacks and deployments |

**Not checked:** checks and approvals; named consumers; the URLs that a source logs to be fetched again; sources on Kafka or another store; other sinks; CSV, Parquet and snapshots in WARC; bundles, the guard and the sampled check;
a restore that replays batches; upgrades; Kubernetes; the Python client; tokens; a loss of power; and wrong clocks. Slices were allowed, but not counted.

## The second review

After the fixes below, six campaigns showed no loss and no wrong answer.

| commit | storage | job | batches | versions | rollbacks | cutovers | faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `203a88b8` | HDFS | `webindex` | 911 | 69 | 18 | 7 | 9 |
| `203a88b8` | HDFS | both in one | 1,458 | 21 | 11 | 3 | 7 |
| `203a88b8` | MinIO | both in one | 1,316 | 38 | 5 | 5 | 8 |
| `203a88b8` | S3Proxy | `webindex` | 393 | 57 | 5 | 2 | 6 |
| `ed5dbcdb` | HDFS | `webindex` | 925 | 85 | 17 | 8 | 10 |
| `ed5dbcdb` | S3Proxy | `webindex` | 517 | 65 | 12 | 4 | 10 |

On HDFS and on S3, ingest processes, standby executors and the leader with its driver were each killed, frozen and cut off. Some process was also paused briefly every few seconds.
The buckets throttled, failed or delayed about 5,000 requests, or lost their replies. Only the last two campaigns had [revisits on the keys' owners](revisit-owners.md).

**Times** were judged apart, since the machine's load was five times its cores. After each of the 21 faults with one victim, a read succeeded within 15 s and a version came within 60 s.
The read is excused if all readers were waiting for one server. Faults with several victims have no bound. The longest gap between versions was 100 s, after all processes were killed.

**No table was wrong and no batch was lost, but `refetch` could lack URLs.** Such a page stays out of date, and nobody is told. The trial runs showed three causes, and each has a test in `RevisitTest`.

- **With `--skip-revisits`, another batch could get in between the judgement and the commit.** That spoiled 2 of 172 answers. Making the guard a precondition passed the test, but
  a precondition gives up after 20 lost races, and this option is the way out of that. So an overtaken batch is judged again after its commit, which took 30 lines.
- **After a lost answer, the repeat listed nothing** if its files had left the inbox, or were staged and had been published. The receipts cannot hold a list, since they are kept for ever,
  and keeping the files would cost a day's uploads. Such requests now save their lists under `refetch/` before they commit, which took 110 lines.
  A second review showed that a race and then a failure just after the commit still lost a URL. So for these requests the judgement is a precondition after all, in 45 more lines, and 20 lost races end in a 503. A single upload remains the way out.
- **A staged repeat listed nothing if one of its files had no revisit,** because that file is not kept. The fix took two lines.

The review's own mistakes also raised alarms. Its model did not know that a revisit may precede its fetch within a batch, nor that `batches` then counts that line twice, so it took a source's file too early.
It also had the wrong keys for two tables. The checker reported each of twelve corruptions that were put into a sound record.
The harness is 2,000 dense lines of Python, and would have to be written anew to join `qa/fault-tests`, so it is not in the repository.

The runbook's backup, rollback and three ways to restore were followed on a small store, and a restore on the launcher's cluster. So was the example of TLS. All worked.

## The first review

It found no loss and no wrong answer, in two campaigns on HDFS, two on MinIO and one on S3Proxy. They had 6,924 batches, 354 versions, 50 rollbacks and 35 cutovers.
There were 49 faults, such as kills, freezes, cut links, lost disks and a failing bucket, and 285 short pauses of a process or kills of an executor. Times were not judged.

- **A clean-up ended the repair of older versions,** if a version expired while its tables were listed. It showed only as a warning in the log. The repair now starts again, which took 15 lines.
- **`run STORE --on-poison quarantine` failed a sound deployment** if a pending record was poison to both jobs. That is fixed, and the checker no longer excuses it.

Two alarms were the review's own mistakes. Its first record lacked the sizes of some of the source's batches, which clean-up drops from the list, so that campaign could not be judged.
And its load once pinned version −5. The checker reported each of five corruptions that were put into a sound record.

## After the last fix

The same four campaigns ran on `077be073`, two on HDFS and two on S3, beside the long tests. Their 6,361 batches met 45 faults with no loss and no wrong answer, and all 34 bounds on time held.
The checker still called the run incomplete: on S3Proxy, the fault in which writers sleep through a clean-up did not count as struck.
