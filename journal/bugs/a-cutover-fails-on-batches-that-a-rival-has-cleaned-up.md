# A cutover failed on batches that a rival had cleaned up

**Found by** CI.

**How it showed.** A cutover failed with `EXPIRED`, where it should have lost its race and caught up.

**Cause.** To note order lapses, the commit read the pending batches, which the old job had just published.

**Fix.** If that read fails and the head has moved, the commit goes on and loses its race.

**Test.** `RandomCutoversTest`, with seed 5.

**Cost.** None.
