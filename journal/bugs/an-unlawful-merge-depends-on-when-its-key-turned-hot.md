# An unlawful merge depended on when its key turned hot

**Found by** the author of the check of invertible reducers.

**How it showed.** A mergeable sum of doubles over a hot key was published with no complaint.

**Cause.** A key is merged in an order that follows from its values, unless it is hot. Then its pieces depend on the order of changes, and nothing checked the laws.

**Fix.** On the skew path `MergeLaws` tries each task's first 256 merges, and one in 64 of the others, in another order. It stops the run if the result differs. That is a sample, and no proof.

**Test.** `JobMistakesTest.aMergeThatBreaksALawStopsTheRunOnceItsKeyIsHot`.

**Cost.** Four more merges for each that is checked; not measured. A live job with such a reducer and a hot key stops until it is fixed.
