# A renamed store left its late batches behind

**Found by** reading [the check at a cluster's restore](node-restarts-the-servers-that-a-restore-has-stopped.md).

**How it showed.** The old store accepted a batch during a restore, and was then renamed to mark it as given up. The restored store was served without that batch.

**Cause.** The launcher looked for the old store only under the name that it had served. A restored store that was renamed while its servers waited also passed for one that had been compared.

**Fix.** `CurrentStore` finds the old store among HDFS's top folders by the number of its logs, and a renamed store that has not passed is compared again.

**Test.** `CurrentStoreTest`, and the script of this name.

**Cost.** One request for each top folder, before a store's first server. A store that was moved into another folder, or whose name has other characters than letters, digits, `_`, `.` and `-`, counts as deleted.
