# A server on a replaced store answered reads

**Found by** the author of [the fence](server-left-on-the-old-store-loses-batches.md).

**How it showed.** A server that had been missed in a restore gave the old rows until its `node` ended it, and for good if it had none.

**Cause.** The quota on the old store's logs stops only commits.

**Fix.** The barriers of the launcher's servers write to `logs/served`. The first server on a newer store deletes that folder, and the quota keeps it from coming back, so they answer 503. Commands can still read the old store.

**Test.** `HdfsStorageIT.onlyItsServersCannotReadAStoreThatTheLauncherHasReplaced`, and `ClusterIT.aRestoreShutsOutTheServersOfTheOldStore`.

**Cost.** No further call for a read. One more folder in a served store.
