# Two table sources on one input cannot be reloaded

**Found by** an independent trial of sources.

**How it showed.** The refusal's advice deleted one table's rows, and then led in a circle.

**Cause.** Every reload was a snapshot, and a snapshot left the other positions alone.

**Fix.** A source's snapshot pauses the input's other sources at their start. A source of which the input has nothing reloads by upserts.

**Test.** `SourceRewindTest.twoTablesInOneInputCanBeReloadedAsTheRefusalAdvises`.

**Cost.** None.
