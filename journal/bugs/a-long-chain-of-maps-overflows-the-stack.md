# A long chain of maps overflowed the stack

**Found by** an independent trial of the fix for chains of splits, which had made it worse.

**How it showed.** A job of 600 filters in a row passed `init`, and its run died of a `StackOverflowError`.

**Cause.** Opening the sinks took 14 frames for each map, most of them a stream's.

**Fix.** Plain loops. The stack still bounds a chain, [which `define` now checks](a-chain-of-a-thousand-maps-overflows-the-stack.md).

**Test.** `LargeShapesTest.sixHundredFiltersInARowFitTheStack`.

**Cost.** No format changed. Time was not measured apart from [all fixes together](../cost-of-the-fixes.md).
