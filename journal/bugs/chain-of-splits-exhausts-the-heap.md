# A chain of splits exhausted the heap

**Found by** an independent trial of the core.

**How it showed.** Fourteen rules, each a split and a union, exhausted 1 GB with 50 records.

**Cause.** `Flow` walked the graph as a tree, so n splits gave 2^n sinks.

**Fix.** Branches share the sinks that follow their union, and the walk for channels visits each flow once.

**Test.** `LargeShapesTest.aChainOfSplitsThatAreUnitedAgainCostsOnlyItsLength`.

**Cost.** None.
