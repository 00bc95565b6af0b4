# A poison record beside one hung disk stopped all versions

**Found by** an independent trial of the resident workers.

**How it showed.** The run neither failed nor quarantined, though each fault alone cost a second.

**Cause.** After a failure nothing was hedged, and `StageRun.hasEnded` had no deadline.

**Fix.** After a poison record the other tasks get 10 s, or as long again as the stage took. Then they are stopped, and 5 s later left behind. Their workers count as behind, and so are passed over.

**Test.** `WorkerWorkflowTest.aFailedStageDoesNotWaitForAWorkerWhoseDiskHangs`.

**Cost.** One try may name fewer of a batch's poison records.
