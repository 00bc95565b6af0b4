# `clean` could not free a full HDFS

**Found by** an independent trial of clusters of `node`s.

**How it showed.** With the workers' disks full of kept versions, every `clean` failed at its first commit.

**Cause.** A DataNode takes no file unless a whole block fits, and HDFS never reported a full disk, so the reserve was not spent.

**Fix.** The retention log is written with blocks of 1 MiB. A write that no running DataNode takes, or that meets a quota on space, counts as a full disk, and the reserve on HDFS has 4 MiB.

**Test.** `HdfsStorageIT.cleanUpWorksWhenNoBlockOfDataFits`.

**Cost.** 4 MiB, three times. DataNodes free the reserve some seconds later, so `clean` may have to be repeated.
