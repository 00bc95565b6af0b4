# A sync lost a race to a step that had ended

**Found by** `PostgresSinkIT.aProcessThatFreezesOrDiesAtAnyMessageUndoesNothing`, on a busy machine.

**How it showed.** `sink sync` failed with "Another process has taken over", and the target stayed a version behind until the next sync. No row was wrong.

**Cause.** The sync read the checkpoint while an older step was under way. That step committed before the sync replaced the checkpoint. The log does not show this order, but a test that forces it gives the same failure.

**Fix.** The sync plans again if the step that it saw has committed, and no other has begun. To retry every lost race would let a process that wakes end its successor's step.

**Test.** `PostgresSinkIT.aCommitThatArrivesWhileTheNextStepIsPlannedFailsNoSync`.
