# `cancel` cannot stop a blocked read

**Found by** an independent trial of the operator's tools.

**How it showed.** A map read from a pipe or a socket that never answered. `cancel` failed after 30 s, and the server published nothing more.

**Cause.** Neither an interrupt nor `Thread.stop` ends such a read, and the run waited for every task's thread.

**Fix.** After 30 stops without effect the watchdog gives the task up: its classes are tainted, its place among the running tasks is freed, and the runner goes on with another thread.

**Test.** `CutShortTest.afterACancellationOfARead`.

**Cost.** The thread, and so its copy of the job, stay until the read returns.
