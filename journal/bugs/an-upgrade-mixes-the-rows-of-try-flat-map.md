# An upgrade mixed the rows of `tryFlatMap`

**Found by** an independent trial of [passing its results on at once](try-flat-map-gives-every-row-the-last-contents-of-a-refilled-buffer.md).

**How it showed.** A function passed on a section at its heading, and then added its lines. New sections were published empty, beside the whole ones of a store from `1feecad3`.

**Cause.** What the step computes had changed, and its signature had not.

**Fix.** That change was undone, and the results are held back again.

**Test.** `JobMistakesTest.aTriedFunctionIsCalledOnceAndEndsBeforeItsResultsAreUsed`. The script needs a build of `1feecad3`, so it was run once and not kept.
