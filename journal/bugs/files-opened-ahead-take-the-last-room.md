# Files that were opened ahead took the last room

**Found by** reading the code, and shown by an independent trial of the changes for speed. No release had it.

**How it showed.** With 3 GiB free on HDFS and 16 threads, the first build of 60 MB failed at every try.

**Cause.** Each open file reserves a whole block of 128 MiB on its DataNodes, and a run opens up to three for each shard [ahead](../early-files.md). They left no room for the dictionary, which must come first.

**Fix.** A client opens files ahead only within a quarter of the free room, and none once HDFS is 95% full (`SpareRoom`). It cannot see quotas, so such a file also has blocks of 8 MiB, which hold any file of one piece. One that turns out longer is written beside it with the usual blocks, and takes its name as a hedge does.

Our first fix opened nothing ahead for an hour after a write had found no room. But the process that lacks room is often not the one that holds it, and each `run` is a new process.
Our second had only the small blocks. But the NameNode counts every open block at the size of the one that it is asked to place.

**Tests.** `NearlyFullHdfsIT`, and `HdfsStorageIT.aFileThatWasOpenedAheadLeavesTheQuotaToOneThatComesFirst` and `aLongFileThatWasOpenedAheadGetsTheUsualBlocks`.

**Cost.** A file of over 4 MiB no longer gains from being opened ahead, and takes one rename. A client that opens files asks for the free room every 30 s.
