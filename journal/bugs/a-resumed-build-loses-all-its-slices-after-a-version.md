# A resumed build lost all its slices after a version

**Found by** an independent trial of sliced runs.

**How it showed.** After a kill at 700 of 1,000 records, the next run mapped the whole input again.

**Cause.** A resumed build took all batches since its base, also those that the old job had published meanwhile. Their files were gone, which passed for damage to its checkpoints.

**Fix.** The branch saves the list of batches that it began with, since the log's entries go too. A resumed build takes only those.

**Test.** `SlicedRunsTest.aResumedBuildKeepsItsSlicesThoughTheBatchesAreGone`.

**Cost.** One small file for each build that begins with pending batches.
