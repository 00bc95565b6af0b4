# The launcher replaced a missing store with an empty one

**Found by** an independent trial of the operator's tools.

**How it showed.** A cluster's store was moved aside in HDFS, and the first server started again. The cluster was then healthy, with empty tables. Versions counted from 1, and every spent id was accepted anew.

**Cause.** The launcher made a store unless HDFS recorded that the cluster serves one of another name. It overlooked a record of the same name.

**Fix.** It makes one only if the cluster has never served any. Otherwise the servers wait, and say for what.

**Test.** `ClusterIT.aRestoreShutsOutTheServersOfTheOldStore` in `dist/archive`, and the script of this name.

**Cost.** Whoever deletes a cluster's store in order to start afresh must now run `init`.
