# Every task of a long stage got a second attempt

**Found by** an independent review of the design.

**How it showed.** Four even maps of 17 s on four resident workers got four second attempts. Each was sent its whole inbox again, and an idle partner repeated the work.

**Cause.** Until half of a stage's tasks had ended there was no median, and any task counted as slow after 10 s.

**Fix.** Without a median, only one task at a time gets a second attempt, and only on an idle worker. That still frees a stage whose only task is stuck. [Long tails](../long-tails.md) has the other rules.

**Test.** `WorkerWorkflowTest.tasksThatAreAllLongAreNotAllRepeated`.

**Cost.** If over half of the tasks are stuck on workers that answer, they are moved one after another.
