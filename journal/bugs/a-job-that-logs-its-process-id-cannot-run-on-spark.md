# A job that logged its process's number could not run on Spark

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** Every run failed, as a static field had another value on the worker. The comparison on workers had brought that in.

**Cause.** A value that differs by process is stable among the copies within one.

**Fix.** Workers compare a job's objects only if `define` can read a file or a setting. A static field that is declared `transient` is never compared, and the error says so.

**Test.** `RedeployTest.aValueOfOneProcessDoesNotStopAWorker`.

**Cost.** Unless such a field is `transient`, each new driver rebuilds the steps that read it.
