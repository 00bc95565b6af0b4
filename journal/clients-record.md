# The clients' record, with noise, a loop and a lost zone

Release 0.4 replaces how tasks run and how uploads are judged. The [campaigns](fault-campaigns.md) run only `webindex`, strike single daemons, and were adapted by those who changed the product. [Earlier records](promises.md) by outsiders left no tools behind.
So somebody who wrote none of the product made another, which one command repeats:

```sh
qa/clients-record/run /tmp/record                      # as root: HDFS and S3 side by side
qa/clients-record/run /tmp/record s3 2 lost_zone       # one storage, seed 2, one fault
python3 qa/clients-record/check.py /tmp/record/s3/record.jsonl
```

## What runs

Nine machines in three zones run the launcher. Each has a network namespace and an ext4 disk, so a loss of power drops what was not synced. On S3 the store is in one MinIO.

- **The job** ignores noise, and has a hot site, a ranking and a loop. It has 4,000 pages of 2 KB, and keeps 100 versions, so clean-up runs too.
- **Writers** send mostly noise, with edits, deletes, late lines and tied order values. They race on the same keys, send batches twice at once, stage files slowly, redact with exact lines, send poison, and give up on a silent process, whose copy may arrive later.
- **An operator** quarantines, rolls back, pins, backs up, cancels, asks for full runs, and deploys other rankings and other functions of the input.
- **Faults** take whole machines: a worker or the leader dies or freezes, the active NameNode freezes or hears no worker, the leader is split off with two workers or hears none, a link has 256 kbit/s, a disk stalls for 2 s at a time, disks come back old or empty, the leader's zone is lost with its disks, all power fails, a worker or the leader stands still for most of each second, and the bucket is silent for two minutes.

The model recomputes every version from scratch, in Python, from the lines as they were sent. An incremental model would be faster, but could share the engine's mistakes. To show that it can fail, the check also runs with one batch hidden from the model.
If versions stop for two minutes, every JVM writes its threads to its log.

## The promises

| promise | made in | how it is checked |
| --- | --- | --- |
| A version equals a rerun over its batches, whatever was taken for noise, and however often a task ran | [the README](../README.md#what-it-promises); [noise](../docs/guides/noise.md); [loops](../docs/guides/api.md#loops) | every read of a key, scans during the faults, and all tables at the end; also `verify` |
| No reader sees partial output, and a number names one version | the README | pages of one scan come from different servers; ids and input versions agree |
| Versions never go backwards | the README | across all clients by real time, and against `at_least` |
| An accepted batch is never lost, and counts once | the README | each answer against the final log; nothing stays pending |
| A refusal is final, and an id takes no other lines | [HTTP](../docs/reference/http.md) | bad batches, and repeats that differ only in noise |
| `status` and `run` cover all earlier batches | HTTP | by real time |
| `changes` leads from one version to another | HTTP | a follower of each table, against the model |
| The greatest order value wins, also over a delete | [batches](../docs/guides/batches.md) | in the model |
| A kept record was sent, and differs from the last only in noise | noise | the input, exported every 30 s and at the end |
| Exact lines replace the kept records | noise | none counts as noise, and no kept record is older than its key's last one; a dated batch is refused just if the model has a line of it lose, and then comes again without dates |
| Another function of the input needs `--reread` | noise | each deployment first tries without |
| Rollbacks and quarantines do what they say, and noise ends a quarantine | [reliability](../docs/internals/reliability.md) | in the model |
| No one record stops the maps, and a quarantine affects only its revision | reliability | the model leaves out poison, and nothing else |
| A pinned version outlasts clean-up | reliability | a version about to expire is pinned, and read ten versions after its time |
| A backup has every earlier batch | reliability | the copy's log against the final log, and its tables against the model |
| `cancel` stops what it reports, and batches stay pending | reliability | a verification is cancelled with whatever run is under way |
| New code takes over, and replaced code publishes no more | reliability | the jobs of all versions |
| A sound request is never called wrong | reliability | only 429, 503 or no answer |
| The cluster survives any one zone, two disks, or power to all, and old or empty disks catch up | reliability | versions go on during each fault, health returns without help, and all the above |

**Not checked here:**

- Restores, records that kill or hang, wrong clocks, full disks and flipped bits. The campaigns have most of these.
- Snapshots, the inbox, WARC, Parquet, revisits, schema changes, costly maps, checks, saved steps, sources, sinks and SQL. The new functions ignore the same noise as the old, so no version reads an earlier fetch differently.
- Our own clients, and so their hedged uploads. Requests are plain HTTP, with one token and no TLS.
- Stock Spark, YARN, Kubernetes, Amazon's S3, a bucket that answers with errors, upgrades, and adding or retiring workers.
- Two faults at once, a second loss of disks before HDFS has copied, and over six workers, so neither relays nor the grid.
- A loss of power to MinIO, and a rollback without `confirm`.
- Any time, and so the speed of hot keys. The machine was shared, and a fault may hold up versions for five minutes before it counts.
- A stall that a cancellation ends, since a client cancels about every 45 s.
- That each client ever succeeded, and that runs stay incremental. Read the report's counts and the versions' modes.

## Results

Every run is listed. Seeds 1 and 2 had 8 cores of a machine whose load was 50 to 480 on 32, and seed 2 shared them between both storages. Seed 3 had 16, at a load of 60 to 150. Seed 4 had all cores, beside CI.

| build | storage, seed | faults | batches | versions | lines of noise | reads compared | lost or wrong | other breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the first resident workers, before pairs | HDFS, 1 | 12 | 2,077 | 191 | 100,139 | 34,041 | 0 | none |
| with pairs | S3, 1 | 11 | 1,851 | 203 | 99,807 | 21,986 | 0 | a client could not start a thread, and never sent its batch |
| `40023d123` | HDFS, 2 | 13 | 2,247 | 207 | 110,597 | 44,318 | 0 | no version while the active NameNode heard no worker |
| `40023d123` | S3, 2 | 12 | 1,656 | 134 | 67,849 | 21,039 | 0 | two versions in 335 s after all power failed |
| `a2af88909` with the NameNode's restart | HDFS, 2 | 8 | 1,206 | 113 | 58,693 | 17,178 | 0 | none |
| the same | S3, 2 | 10 | 1,106 | 96 | 56,803 | 12,964 | 0 | none |
| `ccae520cd` with 0.4.0's number, and the added clients | S3, 3 | 6 | 717 | 256 | 35,461 | 10,036 | 0 | two, both of the new checks' making |
| `e1f4d1fbb` | HDFS, 3 | 5 | 670 | 159 | 28,779 | 11,426 | 0 | none |
| `66c65dc5f`, for the release | HDFS, 4 | 16 | 2,582 | 825 | 133,506 | 45,635 | 0 | none |
| the same | S3, 4 | 15 | 2,137 | 741 | 91,558 | 34,238 | 0 | none |

- **An active NameNode that hears no DataNode stayed active,** since it still reached ZooKeeper and the journal. Nothing was accepted for the five minutes of the cut, and all went on by itself afterwards. The fault met it by chance, as the leader shared its machine, so it is now a fault of its own. The launcher now restarts such a NameNode, and ten more batches then took 40 s.
- **The stall after the loss of power** came at a load of over 400, when Spark's executors were given up as silent. We think that they starved, but have not shown it. In the next run, at a load of about 150, the same fault took 76 s.
  With seed 3 it took 18 s. Reading the S3 client found [one way to stall for good](bugs/one-error-closes-the-s3-client-for-good.md), but that stall ended by itself, so its cause stays unknown.
- **The last two runs of seed 2 had only some of the faults,** for lack of time. On HDFS they lacked a dead leader, a frozen worker or NameNode, a leader without workers, empty disks and the loss of all power. On S3 they lacked a dead worker and a frozen leader.
- **Seed 3 only tried the added clients and faults,** with a lost zone, and a dead leader or the loss of all power. Runs before it had no exact lines, poison, pins, backups or cancellations.
- **Noise can stand for a fetch that a rollback has undone,** presumably if it was judged before that rollback took effect. Our first check of exact lines forbade that, and 41 records failed it, all for that reason. The tables were right, and the guide allows an earlier fetch. So only an exact line redacts, and a rollback does not. That was [a bug](bugs/noise-brings-back-a-removed-record.md), and the check is [strict again](second-reading.md).
- **`cancel` answers 409 if the work has not stopped after 30 s,** as it did while the bucket was silent. The record allows that only during a fault.
- **The first two runs kept all versions,** and so missed clean-up.
- **Hiding an arbitrary batch was a poor proof.** Twice no check noticed, as a small batch may be all noise, or be undone. With a large batch that ends a version, 85 and 1,134 checks fail in those records.

### The run for the release

Seed 4 ran once, after the code was frozen, with every client and every fault of its storage. Its counts of faults leave out the calm start. It took 19 minutes, and all 30 checks held on each storage.
With one batch hidden from the model, 30 checks fail on HDFS and 20 on S3.

- **Full runs hid nothing.** Of 1,566 versions, 1,534 were incremental. The others were the first, were asked for or followed a deployment, but for one in which 93% of the records had changed.
- **The rare clients all got through:** 18 deployments, 36 rollbacks, 83 quarantines of poison, 10 pins and 13 backups.
- **Twelve more batches took 5 to 39 s after a fault, and once 52 s.** That was on S3, with the leader split off. It kept the bucket and went on leading, but gave up its four silent executors only after about 45 s. The silent bucket is timed from its return.
- **A slow worker held up versions on HDFS for 21 s, until a cancellation.** A full run had been asked for, and was still checking the files of older versions. We do not know how long that would have taken. The answer to `cancel` named only the verification, and the log says that the check was abandoned.
- **Exact lines make rival uploads of the same keys fail with 503.** With an exact batch every 5 s or so, that met about one batch in nine. The answer asks for `DeltaForge-Whole-Lines`, which our own clients send with a retry. These clients do not, and one was refused 74 times in 31 s, while versions were held up.

### With the stricter checks

These had `443e3e9a0`, seed 1, some of the faults, and [the checks that were made strict again](second-reading.md). They shared seven cores with each other, a build and at last a third cluster.

| storage | faults | batches | versions | kept records compared | lost or wrong | slowest twelve batches |
| --- | --- | --- | --- | --- | --- | --- |
| HDFS | 10 | 1,933 | 511 | 89,410 | 0 | 121 s, after all power failed, while the third cluster started |
| S3 | 6 | 1,263 | 83 | 46,606 | 0 | **194 s, with the leader split off** |

- **That leader had no application on Spark yet,** and a build and a full run then needed one. Each try to reach the masters took over a minute, so no run failed, and `ExecutorWatchdog` is asked only once an application exists. Another server took over after 187 s, when a challenge went unanswered. [That is fixed](bugs/a-split-off-leader-keeps-the-lead-while-it-starts-spark.md).
  It repeats without load: after a failover, a split and a request for a full run, the takeover again came after 187 s. A leader that already had its application published after 55 s.
- **The new check of `cancel` failed once on S3, by its own mistake.** The 409 came while the bucket was silent, but that fault's time began only at its end. A fault now begins before it strikes. With that time put into the same record, all checks hold.

## What reading found

- **A small change that fanned out killed two of three workers,** which copied all their output into the heap to push it. No random load had such a record.
- **A repeat with `--exact` was answered as a duplicate,** and so redacted nothing. It is now refused.
- **A test that went with its mechanism hid the return of [a fixed bug](bugs/an-expired-debezium-topic-passed-if-first-read-as-plain.md).** Its case was still possible under the new rule.
- **Fault tests grew looser without an edit.** They struck Spark's workers, which small runs no longer use. They now strike the ingest processes too.
  Likewise the script for zstd's windows measured only the server, whose child now parses uploads. It now counts both.

## For release 0.5.0

An independent trial extended these clients by resident workers over S3, workers without a DataNode, and workers that retire under load. Its program is not in this repository. It made 47 kinds of check, and noticed all 16 errors that were planted for it.

| build | storage | fault periods | batches | versions | reads | failed checks |
| --- | --- | --- | --- | --- | --- | --- |
| `c68f47161` | a folder, S3 and HDFS | 52 | 5,065 | 1,288 | 34,732 | 0 |
| the release's product code, `33104ebef` | a folder | 9 | 452 | 259 | 2,596 | 0 |
| | S3 | 7 | 448 | 73 | 3,148 | 0 |
| | HDFS | 6 | 898 | 250 | 4,781 | 0 |

That trial's three finds, all about a quarantine after noise and a change of fields, came from reading and from twin stores. No record reached them.
