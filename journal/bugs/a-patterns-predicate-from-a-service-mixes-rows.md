# A pattern's predicate from a service mixes rows

**Found by** an independent trial of what a job reads.

**How it showed.** `define` asked a service for a regular expression, and a filter captured its `asMatchPredicate()`. The answer changed, and the next run published rows of both patterns.

**Cause.** The engine did not look into the JDK's lambda. For such an object it compares the files and settings that `define` has read, and a socket is neither.

**Fix.** A `Pattern`'s two predicates are compared whole. Runs also compare what any other lambda of the JDK's has captured, a `Collector`'s functions, and all in and below a DOM node. [Other objects are still closed](an-xpath-expression-from-a-service-mixes-rows.md).

**Test.** `ObjectWalkTest.aRunSeesTheTextThatAnObjectOfTheJdksWasMadeFrom`, and the script.

**Cost.** A job that holds such an object backfills once after the upgrade. Each process reads a held DOM tree once.
