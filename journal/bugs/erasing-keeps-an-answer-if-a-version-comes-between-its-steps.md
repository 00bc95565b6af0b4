# Erasing kept an answer if a version came between its steps

**Found by** an independent trial of the operator's tools.

**How it showed.** On a store in use, a deleted record's saved answer stayed, and nothing said so.

**Cause.** While an older version is kept, unused answers are only marked. Besides, the sweep came before the import of a failed run's answers.

**Fix.** The erasing sweep follows the run, and says `NOT erased` if it could only mark. A second round deletes those, however busy the store is.

**Test.** `RandomErasureTest.aVersionBetweenTheStepsTakesASecondRound` in `cli`.
