# Files that were opened ahead took the last room

**Found by** reading the code.

**How it showed.** Each open file reserves a whole block of 128 MB on its DataNodes, and a run opens up to three for each shard [ahead](../early-files.md). On a nearly full HDFS those left no room for the files that came first, in each try.

**Fix.** A process whose write has found no room opens no such file for an hour. Smaller blocks would not do, since one of those files may grow to gigabytes.

**Test.** `NearlyFullHdfsIT`.

**Cost.** One try still fails. On a cluster each worker learns this by itself, so it may take several.
