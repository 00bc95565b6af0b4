# A copy of the variables overflowed Guava's maps

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** Once a job had copied `System.getenv()`, each look-up in an `ImmutableMap` threw `StackOverflowError`, which was blamed on a sound record.

**Cause.** [To tell a copy](a-variable-that-a-record-picks-from-a-copy-of-all-mixes-rows.md), the engine called `containsKey`. Guava's calls `get`, which is watched, and so began the same test again.

**Fix.** A look-up that the test itself causes is not tested.

**Test.** `RedeployTest.norDoesItGoRoundInAMapOfGuavas`, and the script.

**Cost.** None.
