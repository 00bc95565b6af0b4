# A stylesheet from a `StAXSource` mixed rows

**Found by** an independent trial of the fixes around what a job reads.

**How it showed.** `define` compiled a program's answer from a `StAXSource`. The answer changed, and a version had rows of both.

**Cause.** Only streams and DOM nodes were [compared](an-xpath-expression-from-a-service-mixes-rows.md).

**Fix.** The elements and texts are hashed as the compiler reads them (`HashedEvents`).

**Test.** `RedeployTest.theTextThatDefineHasCompiledIsCompared`, and the script.

**Cost.** None.
