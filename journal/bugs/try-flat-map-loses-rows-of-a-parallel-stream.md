# `tryFlatMap` lost rows of a parallel stream

**Found by** an independent trial of the clients.

**How it showed.** A function passed its rows on from a parallel stream. `flatMap` stops the run for that, but here rows were missing at random, with exit 0.

**Cause.** The function's consumer was a plain list's `add`, and so passed by the engine's guard.

**Fix.** That consumer notes a call from another thread. The run then fails, and the mistake is not collected as the row's failure.

**Test.** `ErrorsTableTest.aRowThatIsPassedOnInAnotherThreadFailsTheRunAndIsNoFailureOfItsRecord`.

**Cost.** Such a job stops until it is fixed.
