# An Iceberg sink on HDFS never worked from a local store

**Found by** an independent trial of the sinks.

**How it showed.** Each sync said that `deltaforge-store-hdfs` was missing.

**Cause.** The launcher added HDFS's client only for an argument with `hdfs://`.

**Fix.** `serve`, `sink` and `source` always get it.

**Test.** `qa/defects/sinks/an-iceberg-sink-on-hdfs-never-works-from-a-local-store.py`, since it takes real processes.

**Cost.** Four more jars on their class path.
