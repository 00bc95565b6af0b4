# A property that was set by reflection reached the JVM

**Found by** the author of the rule against changing the JVM, as a lead.

**How it showed.** A library called `System.setProperty` by reflection, and so changed a setting of the JDK for every job in the process.

**Cause.** Only direct calls and method references were rewritten.

**Fix.** `Method.invoke`, `findStatic` and `unreflect` are given the hook in place of such a method. To compare all properties around each task lost, since the JDK, Spark and Hadoop set some at any time.

**Test.** `SharedJvmTest.aLibraryMayNotChangeWhatTheJdkReads`.

**Cost.** One more comparison in each reflective call of a job.
