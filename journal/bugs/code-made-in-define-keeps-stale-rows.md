# Code that define made kept stale rows

**Found by** an independent trial of changing a job.

**How it showed.** After a deployment with another plug-in or compiled rule, every step kept its state.

**Cause.** A class that no jar has was taken for a missing optional library.

**Fix.** A class that is not the JDK's, the API's or from the jars is an unknown dependency. Runs also compare the jar or class file that it came from.

**Test.** `OrdinaryJavaIT.aPlugInThatDefineOpensRebuilds`.

**Cost.** Such a step is rebuilt by every deployment.
