# A later map spoiled the scratch buffer of `tryFlatMap`

**Found by** an independent trial of [passing its results on at once](try-flat-map-gives-every-row-the-last-contents-of-a-refilled-buffer.md).

**How it showed.** The function and a later map used one thread-local buffer, and each reset it before use. The run stopped as non-deterministic, or published garbled rows.

**Cause.** The later map ran inside the function's call.

**Fix.** That change was undone, and the results are held back again.

**Test.** `JobMistakesTest.aTriedFunctionIsCalledOnceAndEndsBeforeItsResultsAreUsed`, and the script of this name.
