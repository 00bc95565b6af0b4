# Python's named follower loses its first step

**Found by** an independent trial of the clients' record.

**How it showed.** `follow` raised `EXPIRED` after a long first step, at every start.

**Cause.** The consumer was first saved after that step.

**Fix.** It is saved before too.

**Test.** `PythonClientCasesIT.aNamedFollowerKeepsTheVersionOfItsFirstStep`.

**Cost.** During the first step, `status` shows the consumer at that step's version.
