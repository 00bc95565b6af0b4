# Slices of one array had a sound record quarantined

**Found by** an independent attack on the first fix. That fix had caused it, and it was never released.

**How it showed.** A map cut 4 MB into 200,000 rows that point into the array, and had two consumers. The record exceeded its time budget.

**Cause.** [The first fix](map-changes-the-bytes-of-other-steps.md) copied and compared every array of a shared row, for each row.

**Fix.** A large value that recurs is noted only for its 1st, 2nd, 4th row and so on, unless a function has been seen to change anything.

**Test.** `JobMistakesTest.manyRowsThatPointIntoOneLargeArrayDoNotEachPayForIt`.

**Cost.** A function that breaks the rule for only a few of the rows that share a large value could go unnoticed, [until that was fixed](a-join-changes-a-large-array-for-other-partners.md).
