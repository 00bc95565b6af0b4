# A store that was renamed in HDFS got no server

**Found by** an independent trial of the operator's tools, by reading.

**How it showed.** Its two claims tied, and a server refused to start if the old name came first.

**Cause.** A claim is ranked by the id of the store's logs, which a rename keeps.

**Fix.** A server deletes the claims that have its own number and another name. A store that has been replaced now also says so, where it said that HDFS was not healthy.

**Test.** `ClusterIT.aRestoreShutsOutTheServersOfTheOldStore` in `dist/archive`, and `HdfsStorageIT.onlyItsServersCannotReadAStoreThatTheLauncherHasReplaced`.

**Cost.** None.
