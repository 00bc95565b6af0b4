# Refusals filled the heap

**Found by** an independent trial of the limits.

**How it showed.** Each refused request kept about 600 bytes of heap while any batch was pending, or until the next clean-up.

**Cause.** Refusals leave memory only with their entries of the batch log, and nothing counted them.

**Fix.** Beyond a quarter of the backlog's limit, a request that would be refused gets 429 instead, which is no verdict and needs no entry. The newest epoch does not count, since no clean-up could archive it.

**Test.** `BacklogTest.refusalsHaveABudgetThatSoundBatchesDoNotNeed`.

**Cost.** Until the next run and clean-up, the sender of a bad batch does not learn what is wrong with it. Sound batches are not affected.
