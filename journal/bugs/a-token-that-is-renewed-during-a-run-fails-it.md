# A token that was renewed during a run failed it

**Found by** an independent trial of what a job is seen to read.

**How it showed.** A costly function read a token through a helper that a step also called, and that had a parser in a static field. A renewal stopped the run.

**Cause.** `SharedMethods.mayHoldData` took any object for [a cache](a-file-that-a-costly-map-puts-in-a-librarys-cache-mixes-rows.md).

**Fix.** An object is no cache if each class that it may have has only final fields, those hold none either, and it reads no static field that can change.

**Test.** `RedeployTest.norDoesOneThatHasAParser`, and the script.

**Cost.** None. A helper's object that can change is still taken for a cache.
