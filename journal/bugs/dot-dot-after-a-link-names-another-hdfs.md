# Two dots after a link in `HADOOP_CONF_DIR` named another cluster

**Found by** a search for more places like [those in a batch's paths](dot-dot-after-a-link-drops-a-file-of-a-batch.md).

**How it showed.** With `bin` a link to `prod/bin`, and `HADOOP_CONF_DIR=bin/../conf`, a command called the NameNode that `./conf` names, and not that of `prod/conf`.

**Cause.** Hadoop's `Path` strikes out `..` as text.

**Fix.** `HdfsProvider` resolves such a folder before Hadoop sees it.

**Test.** `HdfsProviderTest.twoDotsAfterALinkNameNoOtherCluster`.

**Cost.** None.
