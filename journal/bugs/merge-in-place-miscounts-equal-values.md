# A merge in place miscounted equal values

**Found by** an independent trial of the known wrong answers.

**How it showed.** A mergeable reducer that added into its first `byte[]` counted 7 visits as 16, and `verify` agreed.

**Cause.** `Repeat` passed one array as both arguments, and went on using it.

**Fix.** Values that hold arrays are copied for each merge, and for the additions of equal values.

**Test.** `JobMistakesTest.aMergeInPlaceCountsEqualValuesRightly`.

**Cost.** Two copies for each merge of such values; not measured.
