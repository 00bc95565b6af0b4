# A future that nobody read hid a lack of memory

**Found by** an independent trial of [the fix for futures](a-lack-of-memory-in-a-future-goes-unseen.md).

**How it showed.** A map gave its parser to a pool, and waited for a latch that a `finally` counted down. Each record fitted the heap alone, but four tasks ran at once. Four of six records were published unparsed, and `run` exited 0.

**Cause.** The future kept the error, so no handler of the job's saw it.

**Fix.** A lack of memory is noted as it leaves a method or enters a `finally`, if only the job runs on that thread (`EscapeNotes`). This holds for each `run` and `call`, and for all methods of a class that names a future or an executor.
To treat every method so would give each call in a parser a handler to compile. A hook in the JDK's futures could not tell the job's from ours.

That missed `submit(parser::parse)`, so [hooks in the JDK](a-method-reference-hides-a-lack-of-memory.md) have replaced all but the notes in `finally` blocks.

**Test.** `CaughtLackOfMemoryTest.aFutureThatNobodyReadsHidesNone`.
