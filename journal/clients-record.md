# The clients' record, with noise, a loop and a lost zone

Release 0.4 replaces how tasks run and how uploads are judged. The [campaigns](fault-campaigns.md) run only `webindex`, strike single daemons, and were adapted by those who changed the product. [Earlier records](promises.md) by outsiders left no tools behind.
So somebody who wrote none of the product made another, which one command repeats:

```sh
qa/clients-record/run /tmp/record                      # as root: HDFS and S3 side by side
qa/clients-record/run /tmp/record s3 2 lost_zone       # one storage, seed 2, one fault
python3 qa/clients-record/check.py /tmp/record/s3/record.jsonl
```

## What runs

Nine machines in three zones run the launcher. Each has a network namespace and an ext4 disk, so a loss of power drops what was not synced. On S3 the store is in one MinIO, which is not struck.

- **The job** ignores noise, and has a hot site, a ranking and a loop. It has 4,000 pages of 2 KB, and keeps 100 versions, so clean-up runs too.
- **Writers** send mostly noise, with edits, deletes, late lines and tied order values. They race on the same keys, send batches twice at once, stage files slowly, and give up on a silent process, whose copy may arrive later.
- **An operator** quarantines, rolls back, asks for full runs, and deploys other rankings and other functions of the input.
- **Faults** take whole machines: a worker or the leader dies or freezes, the active NameNode freezes, the leader is split off with two workers or hears none, a link has 256 kbit/s, a disk stalls for 2 s at a time, disks come back old or empty, the leader's zone is lost with its disks, and all power fails.

The model recomputes every version from scratch, in Python, from the lines as they were sent. An incremental model would be faster, but could share the engine's mistakes. To show that it can fail, the check also runs with one batch hidden from the model.

## The promises

| promise | made in | how it is checked |
| --- | --- | --- |
| A version equals a rerun over its batches, whatever was taken for noise, and however often a task ran | the brief; [noise](../docs/guides/noise.md); [loops](../docs/guides/api.md#loops) | every read of a key, scans during the faults, and all tables at the end; also `verify` |
| No reader sees partial output, and a number names one version | the brief | pages of one scan come from different servers; ids and input versions agree |
| Versions never go backwards | the brief | across all clients by real time, and against `at_least` |
| An accepted batch is never lost, and counts once | the brief | each answer against the final log; nothing stays pending |
| A refusal is final, and an id takes no other lines | [HTTP](../docs/reference/http.md) | bad batches, and repeats that differ only in noise |
| `status` and `run` cover all earlier batches | HTTP | by real time |
| `changes` leads from one version to another | HTTP | a follower of each table, against the model |
| The greatest order value wins, also over a delete | [batches](../docs/guides/batches.md) | in the model |
| A kept record was sent, and differs from the last only in noise | noise | the exported input |
| Rollbacks and quarantines do what they say, and noise ends a quarantine | [reliability](../docs/internals/reliability.md) | in the model |
| New code takes over, and replaced code publishes no more | reliability | the jobs of all versions |
| A sound request is never called wrong | reliability | only 429, 503 or no answer |
| The cluster survives any one zone, two disks, or power to all, and old or empty disks catch up | reliability | versions go on during each fault, health returns without help, and all the above |

**Not checked here:**

- Pins, backups, restores, `cancel`, poison records, wrong clocks, full disks and flipped bits. The campaigns have most of these.
- Snapshots, the inbox, WARC, Parquet, revisits, `--exact`, schema changes, costly maps, checks, saved steps, sources, sinks and SQL. The new functions ignore the same noise as the old, so no version reads an earlier fetch differently.
- Our own clients, and so their hedged uploads. Requests are plain HTTP, with one token and no TLS.
- Stock Spark, YARN, Kubernetes, Amazon's S3, a failing bucket, upgrades, and adding or retiring workers.
- Two faults at once, a second loss of disks before HDFS has copied, and over six workers, so neither relays nor the grid.
- Any time. The machine was shared, and a fault may hold up versions for five minutes before it counts.

## Results

On HDFS, a first run of 13 faults, 2,077 batches and 191 versions broke no promise.
