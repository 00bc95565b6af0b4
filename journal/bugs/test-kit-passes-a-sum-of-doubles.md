# Both checks passed a sum of doubles over a `float` field

**Found by** an independent trial of the test kit.

**How it showed.** Both passed, and the store's total differed from a full run's once a large value had come and gone.

**Cause.** The drawn floats were small, so their sums were exact as doubles.

**Fix.** Some drawn floats are large. `ReducerCheck` also sets small values beside the sum of very many copies of one, whatever the field's type.

**Test.** `JobMistakesTest.bothChecksCatchASumOfDoublesOverAFloatField`. The trial's script can no longer finish, since [the engine now stops](unlawful-reducer-publishes-what-no-rerun-gives.md) the run in which it shows the wrong total.

**Cost.** None in a run.
