# A list that the results of `tryFlatMap` share got a sound record quarantined

**Found by** an independent trial of [the second call under `tryMap`](trymap-after-a-reducer-leaves-a-buffer-in-the-next-row.md).

**How it showed.** Each of 3 million pairs pointed to a text's list of words, and the record overran its time budget.

**Cause.** The list was hashed for each result, at the record's expense.

**Fix.** That check was undone. The function is called once, and nothing is copied or hashed for it.

**Test.** The script of this name, and `JobMistakesTest.aTriedFunctionIsCalledOnceAndEndsBeforeItsResultsAreUsed`.
