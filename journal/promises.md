# The new promises under faults

The way in, the store's protocol and the running of small runs have all changed, and each new feature had met faults only by itself. So an independent review recorded all that clients
sent and got on a cluster, with the features at work together, and compared each answer with a model of its own.

## What the documents promise since 0.2

| promise | the check |
| --- | --- |
| An ingest process gives a server's answers, and may die at any time | most uploads went there, and a quarter were sent twice at once |
| A marker counts as its record. Early cutoff changes no result | 120 large records were fetched again and again: mostly unchanged, else deleted, at an earlier revision, or changed only in what the first map drops |
| A watched folder's files count once, oldest first, also after a rollback with `--replay` or `--skip` | each of the source's batches is the next whole files, and none is left at the end |
| PostgreSQL shows whole versions, and ends at the newest | one statement reads six tables and the checkpoint |
| A batch over several inputs is atomic. In an ordered input the greatest value wins | the model's tables |
| `at_least` gives that version or a later one, at most 5 s stale. Divided tables give the same rows | lookups, with a cache of 1 MiB |
| A refusal is final. A version has one id | no refused request is in the log, and all servers agree |
| The earlier promises hold on S3, with resident workers, bounded runs, manifests and the election through the store | every read, change, export and backup |

**Not checked:** checks and approvals; named consumers; sources on Kafka or another store; other sinks; web archives, CSV and Parquet; bundles, the guard and the sampled check;
`restore`; slices; upgrades; Kubernetes; the Python client; tokens; a loss of power; wrong clocks; and times to recover, since the machine was overloaded.

## What was found

No loss and no wrong answer, in two campaigns on HDFS, two on MinIO and one on S3Proxy, each with three workers on one machine. They had 6,924 batches, 354 versions, 50 rollbacks and 35 cutovers.
There were 49 faults, such as kills, freezes, cut links, lost disks and a failing bucket, and 285 short pauses of a process or kills of an executor.

- **A clean-up ended the mending of older versions,** if a version expired while `VersionRepairer` listed its tables. It showed only as a warning in the log. Mending now starts again, which took 15 lines.
- **Open:** `run STORE --on-poison quarantine` fails a sound deployment if a pending record is poison to both jobs.

Two alarms were the review's own mistakes. Its first record lacked the sizes of some of the source's batches, which clean-up drops from the list, so that campaign could not be judged.
And its load once pinned version −5. The checker reported each of five corruptions that were put into a sound record.
