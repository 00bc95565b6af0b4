# A map sorted the list that other steps saw

**Found by** an independent attack on the first fix.

**How it showed.** One consumer sorted a row's list in place, and the table of the same rows published it sorted.

**Cause.** [The first fix](map-changes-the-bytes-of-other-steps.md) put back only arrays. A list that a job made is modifiable too.

**Fix.** `SharedArrays` also puts back the JDK's usual lists, sets and maps. Objects of other classes are not covered.

**Test.** `JobMistakesTest.aMapThatChangesACollectionDoesNotChangeItForOtherSteps`.

**Cost.** A pass over a shared row's collections for each consumer but the last; not measured.
