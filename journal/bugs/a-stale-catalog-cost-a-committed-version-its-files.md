# A stale catalog cost a committed version its files

**Found by** an independent trial, by reading.

**How it showed.** A step failed, and the next got a table's metadata from before the last commit. It deleted that commit's files, so the table could not be read until it was loaded again, and that version's tag never.

**Cause.** The files of unfinished steps were those after the last step in the table's own metadata.

**Fix.** They must also come after the checkpoint's committed step. The step has just replaced that checkpoint on condition, so it is not stale.

**Test.** `IcebergSinkIT.aStaleAnswerAfterAFailedStepCostsNoCommittedFile`.

**Cost.** None.
