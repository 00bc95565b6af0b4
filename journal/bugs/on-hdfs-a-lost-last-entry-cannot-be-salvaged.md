# On HDFS a lost last entry could not be salvaged

**Found by** an independent trial of the operator's tools.

**How it showed.** HDFS lost the block of the batch log's last entry. `repair --give-up` advised a salvage, and that said to wait for HDFS. Only `--no-catch-up` was left.

**Cause.** A file without replicas is only unavailable until it is given up, and `--give-up` spared a log's last entry. That rule dates from when it [deleted entries](give-up-reopens-a-logs-slot.md).

**Fix.** It empties the last entry of the batch log or the version log like any other. The slot stays filled, so no process goes back. A register's last entry is still spared, since no salvage can do without it.

**Test.** `RepairCommandTest.aLogWhoseLastEntryIsGivenUpNeverGoesBackAndCanBeSalvaged`. It and the two after it replace `theLastEntryOfALogIsNeverGivenUp`.

**Cost.** None.
