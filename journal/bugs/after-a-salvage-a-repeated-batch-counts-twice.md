# After a salvage, a repeated batch counted twice

**Found by** an independent trial of the operator's tools.

**How it showed.** A producer repeated a batch that the old store had published since the backup. The restored store took it as new, and it undid a later batch.

**Cause.** The salvaged records stand for those batches, and nothing gave the restored store their ids.

**Fix.** The salvage enters their receipts in the restored log, in the form of refusals, since that store takes no batch yet. They count once it has accepted an empty batch, which the steps send after the records. A repeat is then a duplicate, and other lines under that id are refused.

| other option | why not |
| --- | --- |
| Count them at once | An operator who leaves out the steps, and has the producers send all again, would lose those batches in silence |
| Tie them to the batch of records | A refusal of that batch is final, and its repeat under a new id would not count |
| Refuse every repeat | Its producer would send it under a new id |
| Accept empty batches under those ids | A batch's content also says that it is a snapshot or a rollback, and drops order values |

**Test.** `SalvageStepsTest.aRepeatOfABatchAmongTheRecordsCountsOnce`, and `withoutTheStepsItIsAccepted`.

**Cost.** One more step. Batches [whose ids the old store has lost](a-repeat-of-a-lost-entrys-batch-counts-again.md) may still count again.
