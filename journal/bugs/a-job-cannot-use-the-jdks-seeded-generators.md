# A job cannot use the JDK's seeded generators

**Found by** an independent trial of changing a job.

**How it showed.** `RandomGeneratorFactory.of("L32X64MixRandom")` failed, and the record was blamed.

**Cause.** `jdk.random` offers its services through the application's class loader, which is no parent of a job's.

**Fix.** For the services of named modules, `ServiceLoader` takes a job's loader for the application's.

**Test.** `PlainJavaTest.aStepGetsWhatPlainJavaGives`.

**Cost.** None.
