# A restore onto a new cluster served an empty store

**Found by** an independent trial of the operator's tools.

**How it showed.** A new cluster was started to restore a backup onto. It served empty tables, and acknowledged a batch that the restored store then lacked, without a word.

**Cause.** A cluster that had never served a store made one, whatever its name, and HDFS could not be started without that. Only batches that came after the restore began were compared.

**Fix.** Only a store of the default name is made, and the runbook says how to have the servers wait. If a backup replaces a store from which it does not come, all of that store's batches are compared.

**Test.** The script for the first part, and `LeftBehindTest.soIsAllOfAStoreThatANewClusterMadeBeforeTheRestore` for the second.

**Cost.** A new cluster with another name for its store needs an `init`. To replace a trial's store by an unrelated backup takes a second `backup`, to a further name.
