# A transient static field mixed rows

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** `define` read a file into a `static transient` field. After an edit, a run published rows of both contents.

**Cause.** So that a process's number would not stop a worker, such a field was not compared at all.

**Fix.** The driver compares it, and a difference causes a backfill. Workers compare [what `define` has read](a-model-of-a-library-that-counts-processors-mixes-rows.md) in its place.

**Test.** `RedeployTest.aValueThatIsHardToSeeMixesNoRows`.

**Cost.** A field that differs by process has each new driver rebuild the steps that read it.
