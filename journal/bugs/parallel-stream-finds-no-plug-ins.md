# A parallel stream finds no plug-ins

**Found by** an independent trial of the known wrong answers.

**How it showed.** Words that a thread of the common pool took missed a plug-in that `ServiceLoader` finds, so the rows differed from run to run.

**Cause.** Only the task's thread had the job's class loader as its context loader.

**Fix.** Around each look-up in a job's classes, a pool's thread is lent the job's loader: for `ServiceLoader`, `getContextClassLoader()`, `DriverManager`, and the static methods and constructors under `javax`.

**Test.** `SharedJvmTest.aThreadOfTheCommonPoolFindsTheJobsPlugIns`.

**Cost.** A walk of the stack for each look-up on such a thread; not measured.
