# `tryFlatMap` replaces a constant by its copy (partly open)

**Found by** an independent trial of how the fixes work together.

**How it showed.** A function marked "no value" by a constant empty array, and the next step tested for it with `==`. That held after `flatMap`, and failed after `tryFlatMap`.

**Cause.** Results are copied as they are emitted, since the function may refill what they hold.

**Fix.** An empty array cannot change, so it is held as it is. A constant that could change, such as an array with elements or an `ArrayList`, is still copied. Two other fixes were built and undone. Neither made the test below pass, and each broke a sound job:

- Pass on the original if it is unchanged when the function ends. A buffer that the function has returned to a pool, or has filled under a lock, is unchanged then too, and another thread could refill it while the next step reads it. A later step can too: `aLaterStepMaySpoilABufferThatATriedFunctionFillsAlikeForEachResult` got a wrong row.
- Make all mutable results again by a second call. That would call most functions twice, and stop those that emit under a lock which the next step takes. Two tests failed, one with a sound record called poison.

A call that emits a constant and a call that fills a buffer and emits it show the engine the same objects with the same contents. The first needs the original, and the second a copy.

**Test.** `SharedRowsTest.anEmptyArrayInATriedResultKeepsItsIdentity`. `aConstantInATriedResultKeepsItsIdentity` is expected to fail.

**Cost.** None.

**Since then,** [rows are values](../exact-rows.md): the watch and the second call are gone, and a job must not compare rows by identity.
