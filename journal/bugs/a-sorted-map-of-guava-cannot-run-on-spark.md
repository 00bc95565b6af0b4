# A job with a sorted map of Guava's could not run on Spark

**Found by** an independent trial of the fixes around what a job reads.

**How it showed.** A step read a static `ImmutableSortedMap`. Each run on Spark failed, since the field had "another value than on the server". Locally it caused one needless full run.

**Cause.** To go through the map, as a comparison does, makes its set of keys keep a list view of itself. The next comparison counted that field.

**Fix.** The field is left out, as a map's views are (`Libraries.isDerived`).

**Test.** `ObjectWalkTest.aSortedMapOfGuavasKeepsItsHashWhenItIsRead`, and the script.

**Cost.** None beyond the first run after the upgrade, which is a full one anyway.
