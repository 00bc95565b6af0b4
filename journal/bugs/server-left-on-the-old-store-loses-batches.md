# After a restore, a server on the old store accepted batches

**Found by** an independent trial of clusters of `node`s.

**How it showed.** A control machine came back with the `cluster.toml` from before a restore. The status was healthy, and its server acknowledged a batch that the restored store never got.

**Cause.** Only each machine's own description said which store the cluster serves.

**Fix.** `CurrentStore` keeps that in HDFS. A server starts only on the newest store that any has started on, by HDFS's inode numbers, so the order in which machines come back does not matter. Its start also sets a quota on the logs of the older stores, which fences servers and commands that still run there. `node` ends such a server within about a second, and [it answers no reads meanwhile](a-server-on-a-replaced-store-answers-reads.md). The status reports both a wrong description and a wrong server. A mistyped name no longer makes an empty store.

**Test.** `ClusterIT.aRestoreShutsOutTheServersOfTheOldStore` in `dist/archive`.

**Cost.** A replaced store can only be read, and going back to it takes a copy. `node` asks the NameNode once a second for each server. Speed was not measured.
