# `tryMap` copied a large array, and a sound record was quarantined

**Found by** an independent trial of [the second call under `tryMap`](trymap-after-a-reducer-leaves-a-buffer-in-the-next-row.md).

**How it showed.** A function only read an array of half the heap, and its record was blamed for exhausting the heap.

**Cause.** The argument's arrays were copied, to undo what the first call did to them.

**Fix.** That check was undone. The function is called once, and nothing is copied or hashed for it.

**Test.** The script of this name, and `JobMistakesTest.aTriedFunctionIsCalledOnceAndEndsBeforeItsResultsAreUsed`.
