# An unlawful invertible reducer published what no rerun gives

**Found by** an independent trial of the known wrong answers.

**How it showed.** After a delete, a sum of doubles gave 0.10000000000000003 for 0.1, and a map of counts kept `cake: 0`.

**Cause.** The engine checked no law.

**Fix.** `CheckedSum` stops the run if a retraction cannot be undone, or if a floating-point addition rounds. It goes by values and not by types, so a histogram whose keys are doubles still runs.
Associativity in general cannot be checked. A mergeable reducer's [is sampled](an-unlawful-merge-depends-on-when-its-key-turned-hot.md).

**Test.** `JobMistakesTest.aSumOfDoublesStopsTheRunOnceItRounds`, `aSumThatCannotUndoARowStopsTheRunThatDeletesOne` and `aSumThatKeepsZerosIsCaughtWhateverItsResultShows`.

**Cost.** Two more additions and some copies for each retraction, and four for each addition of floating-point values; not measured. A live job with such a reducer stops until it is fixed.
