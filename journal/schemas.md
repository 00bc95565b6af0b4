# Parameters, and inputs whose schema changes

In 0.1 an input's fields were fixed by its first batch. Records are encoded by position, without field names, and much depends on their bytes:
fingerprints, duplicate batch ids, the tags of `--only-new`, quarantine, and the digests that a rollback checks. Two jobs must also read the same records while one replaces the other.

Only the chosen options were built. The others were rejected on the arguments given.

## How a record says what it holds

| option | verdict |
| --- | --- |
| Rewrite the kept input at `deploy` | It costs a pass over every body, and old versions, pending batches and the running job would still need the old form. |
| Tag each field, as Protocol Buffers do | Every record of every job pays, including those whose schema never changes, and stores of 0.1 need a rewrite. |
| One schema for each file, as in Parquet | Compaction merges files without the job, and a retraction must repeat the bytes of the row that it cancels. |
| Append new fields to the record | It cannot add a field inside a list, or drop one. |
| **A schema version in each record, as with Avro and a schema registry** | Chosen. |

Records of 0.1 have no room for a version. So version 0 stays untagged, and later versions start with two bytes that no encoded value starts with (`VersionTag`).
The versions are saved beside the deployment, and only once a schema has changed.

## Which version a record is written in

The obvious answer is the newest. But then every record gets a new fingerprint when it is next sent: a snapshot after adding a field would map the whole input,
and a poison record would leave quarantine. So a record is written in the **oldest version that holds all its values**. After adding a field and a constant and
widening a number, sending 3 million records again changed none.

That does not help a repeated batch whose lines have the new field, which was ignored the first time. So a batch's receipt names its version, and a repeat is parsed in that one.
For staged files the id travels in a header, since a server of 0.1 refuses an unknown query parameter.

## Values that only the new job can read

While the new job builds, a producer may send a new enum constant. Accepting it would stop the old job, for good if the new one then fails.
Setting the record aside would hide it from the new job too. We refuse the batch until the new job has published. The price is one `run` between `deploy` and such a batch.
For the same reason a line must pass the old job's input checks too, since that job's functions may rely on them.

## A dropped field that returns

Iceberg gives it a new id, so old values never come back. We match by name, so that undoing a mistaken drop loses only the values of records that were sent meanwhile.
A record that is sent without the field gets another fingerprint, so a value that returns is always that of the record's last line.

## Cost

These are core-seconds on two cores of a busy machine, taking turns with the commit before. The noise is larger than most of the differences.

| | before | after | after a change of schema |
| --- | --- | --- | --- |
| `webindex` on 30,000 pages, build, three runs | 14.4, 14.7, 11.7 | 18.4, 14.9, 11.8 | |
| the same, one tick (mean of 100) | 0.089, 0.100, 0.087 | 0.084, 0.084, 0.081 | |
| a sum over 3 million narrow records, warm full run, best of seven in each of three servers | 1.35, 1.35, 1.42 | 1.51, 1.34, 1.47 | 2.01, 1.42, 2.05 |

The last row allows for a cost of some 5% even without a change, and shows up to half as much again where every record is converted and the job does next to nothing.
A run reads the deployment's log once more than before.

An independent review repeated the build, as `submit` and `run` on one core of a busy machine, eight times on each side in alternating order.
The medians were 17.9 core-seconds before (13.7 to 20.4) and 15.2 after (12.9 to 17.1). That shows no cost. The change has no reason to be faster, so we claim no gain.

At first each upload read the deployment's log twice more, once with a barrier, which on HDFS waits for the JournalNodes. Now it takes the schemas from the read that gave it the job.
Before it commits it looks for a newer entry, without a barrier, and concurrent uploads share that look. The first uploads after a switch all want to save
the same new version, and they used to queue for a barrier each; now only the first asks the storage. Once an input's schema has changed, an upload also looks up its id twice, through shared barriers.
None of this was timed on HDFS.

## The first batch

Until a store has a batch, any change of schema is allowed. At first `deploy` simply counted the batches, so a first batch that was committed at the same moment was read in the wrong schema.
The two go to different logs, and neither commit can depend on the other. So the first batch now *seals* the schemas, by an entry in the deployment's log, and then checks the job again.
A deployment commits the job and its schemas in one entry, and only if that log has not changed since it looked. We did not forbid changes to an empty store, because that is when people make most of them.

## Tests

`RandomSchemasTest` compiles and deploys random schemas between random batches, snapshots, repeats, rollbacks and backups, and runs the old job meanwhile. 100 histories of 50 steps passed.
With `SchemaChangesTest` it caught each of four planted bugs: the wrong escape bytes, a repeat parsed in the newest version, a kept archive parsed in the newest version,
and a snapshot's file reused across versions.

## Parameters

They are part of the job's identity by themselves, and not only through the plan's hash, which misses a value that `define` leaves in a static field.
A deployment does not inherit them, so that its command line says all there is to know about the job.
