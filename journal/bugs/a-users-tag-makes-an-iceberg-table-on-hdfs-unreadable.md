# A user's tag made an Iceberg table on HDFS unreadable

**Found by** an independent trial of the sinks.

**How it showed.** The Hadoop catalog looked for a deleted metadata file.

**Cause.** The user's commit wrote a version hint, which the sink does not renew there.

**Fix.** Each step deletes such a hint.

**Test.** The trial's script. The repository has none yet.
