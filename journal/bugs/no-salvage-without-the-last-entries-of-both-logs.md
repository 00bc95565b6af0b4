# A store without the last entries of both logs could not be salvaged

**Found by** an independent trial of the last fixes.

**How it showed.** One dead DataNode took the last entries of the batch log and the version log. `repair --give-up` [emptied them](on-hdfs-a-lost-last-entry-cannot-be-salvaged.md) and advised a salvage, which failed with "Cannot read the logs". Only `--no-catch-up` was left, though every earlier version was whole.

**Cause.** To count the batches of a lost last entry, the salvage asked the newest version, which was the damaged one.

**Fix.** It asks the newest readable version, and takes 0 if there is none. The count has always been a lower bound. A lost last entry holds at least one place beyond it, so the copy never passes for a full one, and a step asks for every batch above it.

**Test.** `SalvageStepsTest.theLastEntriesOfBothLogsCostOnlyTheirBatch`, and the three after it. They use a folder; the fix was not tried on HDFS.

**Cost.** None.
