# A killing record was never quarantined if each start had a new temporary folder

**Found by** an independent trial of the documented limits.

**How it showed.** Without Spark, ten of ten processes died on one record.

**Cause.** `CrashLog` kept its notes in the temporary folder.

**Fix.** The notes of a store in a folder are in its `crash-notes/`.

**Still open on S3 and HDFS without Spark.** A note is rewritten before each record, and a file lock tells a dead process from a live one. Those storages have neither.

**Test.** `KilledProcessIT`, which gives each process a new folder.

**Cost.** None.
