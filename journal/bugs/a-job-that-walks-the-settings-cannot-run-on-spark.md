# A job that went through all settings could not run on Spark

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** Every run failed, as the workers had different values of `SPARK_LOCAL_DIRS`. The comparison of what a job reads had brought that in.

**Cause.** The job asked for each variable by name, so each was compared.

**Fix.** A name that a class has from going through all settings is not noted, and nor are the settings of Spark, YARN and DeltaForge.

**Test.** `RedeployTest.aJobMayGoThroughAllSettings`.

**Cost.** For such a class only the names that a literal gives are compared, and the `-D` options.
