# `ReducerCheck` passed a lawless reducer

**Found by** an independent trial of the test kit.

**How it showed.** A map of counts that removes entries of `n <= 0` passed, and its store differed from a full run.

**Cause.** `Laws` tried only the values of single rows.

**Fix.** It also tries negated values and sums.

**Test.** `JobMistakesTest.theCheckOfAReducerTriesNegatedValues`.

**Cost.** None in a run.
