# `tryMap` publishes a fault of the installation

**Found by** an independent trial of the known wrong answers. Its script `trymap-publishes-a-wrapped-stack-overflow.py` shows the same bug.

**How it showed.** A job without its library went live with every record as a failure. A stack overflow in a future became a failure too.

**Cause.** `Tried` looked among an exception's causes only for an `OutOfMemoryError`.

**Fix.** Any `Error` or `ClassNotFoundException` among the causes, however deep, fails the run.

**Test.** `FirstHourTest.tryMapFailsTheRunForAWrappedErrorOrMissingClass`, which replaces the test that asserted the old rule.

**Cost.** A store that holds such failures cannot retract them until the library is deployed, which rebuilds the step.
