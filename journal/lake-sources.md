# Lake tables as sources

**The problem.** Much of the data that users have lies in Iceberg or Delta tables. `submit` refuses their files, since only the log says which rows count, and that included our own sink's output.

## Comparing two snapshots

| option | why not, or why |
| --- | --- |
| Iceberg's changelog scan, Delta's change feed | Two mechanisms. Both follow a line of commits, which a rollback breaks, and Delta's must be switched on beforehand |
| Loading each snapshot whole | Exact, but costs the table |
| **Subtracting the snapshots** | A snapshot maps each file to its live positions. Subtracting both ways covers every kind of delete, rewrite and rollback, and any number of commits |

The batch has deletes of the removed keys that were not also added, and then the added rows. Deleting all removed rows first gave the same input, but ended the quarantine of a row that had only moved. The libraries only list files and deletes. Our own Parquet reader reads the rows on the workers, after renaming the footer's fields by id, so values convert as in `submit`.

A prototype skipped Iceberg's `replace` commits. That was left out: it rests on a writer's word, and helps only when no other commit shares the batch.

## Unique keys

If a key has two rows, deleting one would delete the input's record. No format enforces a key, so we check it.

- A mark for each key would make the check follow the change. But a batch's marks are held in the leader's heap, and would keep keys after an erasure.
- The input's own keys cannot say, since other writers and quarantine change them.
- **So the check is by induction, and keeps nothing.** The old snapshot was unique, so an added key can only meet another added key, or a row that stayed. It cannot meet the latter if it was also removed. Only new keys are looked for, in the files whose bounds allow them.

The price is a scan of the key column on the leader for each batch with new random keys. Keys are compared as hashes of 128 bits under a random seed. We first took 64 bits for enough, since a match was checked by value, but a match with a removed key was not. A seed alone would not do now that a match drops a delete: a billion removed and a billion added keys would share 64 bits in one batch of 18.

## Which files a table may name

A table's writers choose the paths in its metadata, and the server reads them with its own rights. At first any file in the table's bucket or file system was allowed, which let a writer copy another team's Parquet file into an input. A list of allowed folders would be one more option to get wrong. So the rule is that of Delta's relative paths: the table's own folder, without `..` or links. `TableFile` holds it for both formats. A REST catalog lets a writer change the folder, so the position records it.

## Delta without Hadoop

Kernel's default engine brings 49 MB of Hadoop, and the optional modules share a class path with our own HDFS client. Of that engine, only the files and the reader of checkpoints need Hadoop. `LogFiles` and `LogEngine` replace them, and the module brings 3 MB of Kernel. It uses some of Kernel's `internal` classes, which may change with a release.

A restored log uses its version numbers again, so the position has a digest of the version's files. It is computed again whenever the newest commit's file has another size, time or id than at the source's last read. Keeping that mark in the position would save one listing for each new process, but a copied table would then need a batch only to move it.

## Cost

Spark wrote 5 million rows of five columns as an Iceberg table of 20 files, and the job was one grouped sum. Each load had a new server on 8 cores of a shared machine. Figures are the server's core-seconds.

| | runs |
| --- | --- |
| submitting copies of the files | 78 (the machine was busiest then), 52 |
| the source's first load | 51, 52 |
| 0.04% of the rows updated by deletion vectors, in all 20 files | 5.8, 3.0, 2.3, 2.2 |

Two thirds of a warm change go to the source, before the run. It reads every touched file's key column, once to check the keys and once for the deletes, so start there.

Delta had a table of the same size, a job in SQL, and 8 cores of an otherwise quiet machine beside three SQL benchmarks. A script that is not kept alternated the two loads, and every version equalled Spark's sums.

| core-seconds | three rounds | share | must |
| --- | --- | --- | --- |
| submitting copies of the files | 36, 39, 38 | | |
| the source's first load | 52, 55, 68 | **1.43, 1.42, 1.79** | 1.2 |
| the first change of 0.04% | 5.4, 6.4, 5.6 | **0.104, 0.115**, 0.083 | 0.1 |
| the next four changes | 1.3 to 2.5 | 0.02 to 0.04 | 0.1 |

**The first load misses its target,** and we have not profiled it. Iceberg was not measured again. Its load cost the same as Delta's, but its `submit` ran on a busy machine, so it may miss too.

## Against Spark

Both sources equalled Spark's own reading through 300 random commits, on a cluster where a leader, a worker or an ingest process was killed 12 times (`LakeSourcesOnAClusterIT`). Delta's earlier attempts had run out of time on an overloaded machine.

## Not tested

Files on HDFS, and a Delta table in a bucket.

The scripts that timed Delta, and SQL without modules, are in `exp/` of commit 865211660.
