# Slices of a reused buffer had a sound record quarantined

**Found by** an independent trial of the fix for changed arrays, which caused it.

**How it showed.** A map unpacked each file into one buffer of 4 MB, and made 200,000 rows that point into it. The record exceeded its time budget.

**Cause.** The refill looked like a change, so the task was repeated with the whole buffer copied for each row.

**Fix.** Unless a function is seen to change something, a step copies at most 512 MB that way. Then it looks only at the 4th, 8th, 16th row and so on, as it did before.

**Test.** `JobMistakesTest.norDoTheyIfItIsFilledAgain`.

**Cost.** Such a task still runs twice. A forbidden change that comes only later could escape, [until that was fixed](a-change-to-a-large-array-that-a-later-row-undoes-is-seen.md).
