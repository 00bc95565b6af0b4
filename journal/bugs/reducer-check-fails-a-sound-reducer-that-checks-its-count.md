# `ReducerCheck` fails a sound reducer that checks its count

**Found by** an independent trial of platforms and the test kit.

**How it showed.** `ReducerCheck` blamed a reducer whose record refuses a count below 1.

**Cause.** The check doubled a value until its `int` wrapped around, and forgave only `ArithmeticException`.

**Fix.** Doubling stops at any exception, and the laws are checked with the last value.

**Test.** `ReducerCheckTest.aValueMayRefuseACountThatHasWrappedAround`.

**Cost.** None.
