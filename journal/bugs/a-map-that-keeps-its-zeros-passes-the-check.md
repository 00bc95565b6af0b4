# A map that keeps its zeros passed the check of the laws

**Found by** an independent attack on the first fix.

**How it showed.** With the result `size() > 1`, a delete published true where a rerun gives false.

**Cause.** `CheckedSum` forgave unequal sums that give equal results, but tried that on sums which no group has.

**Fix.** It forgives nothing: the law is one of values.

**Test.** `JobMistakesTest.aSumThatKeepsZerosIsCaughtWhateverItsResultShows`.

**Cost.** A reducer that keeps zeros, and skips them only in its result, must now remove them.
