# A full HDFS was not known as full

**Found by** an independent review of the design.

**How it showed.** `clean` failed for good on a full DataNode, though it could have freed most of the store. And `run --mode full` copied the kept input without room for it, and failed.

**Cause.** A full DataNode fails the write and is then excluded, but only an error without exclusions counted as a full disk. `Storage.freeBytes` had a default that meant no limit, and HDFS did not override it.

**Fix.** A write that no DataNode took is judged by the room that the NameNode reports, less the gigabyte that each DataNode keeps. `freeBytes` has no default, and HDFS gives its room divided by the replication.

**Test.** The two scripts on HDFS in `qa/defects/disks`.

**Cost.** Two calls of the NameNode for each compaction.
