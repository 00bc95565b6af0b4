# A salvage dropped the answers that were saved since the backup

**Found by** an independent trial of the operator's tools, by reading.

**How it showed.** After a salvage's steps, a costly map was called again for all 100 values that had come since the backup, and the table had other answers.

**Cause.** A salvage wrote only what batches can bring.

**Fix.** It copies the answers that the old state has gained into the restored store, as a failed run leaves its own. So the same rule says which job may take them.
A map with a damaged file of such answers is left out, since that file may have erased some. So are all maps if the backup has other partitions.

**Test.** `CostlyMapIT.aSalvageKeepsTheAnswersSinceTheBackup`.

**Cost.** The salvage reads those answers once.
