# A scan of the job's jars finds nothing

**Found by** an independent trial of changing a job.

**How it showed.** Spring and ClassGraph found no list of blocked hosts in the job's jar, and the hosts were published.

**Cause.** Resources had URLs of a private protocol, classes had no code source or manifest, and `java.class.path` was empty.

**Fix.** A job gets all of those as in plain Java. See [real jars](../real-jars.md).

**Test.** `PlainJavaTest`, and `GuardedJobTest.aFolderOfClassesIsAJarAsInADeployment`.

**Cost.** A second descriptor for each jar. A module that opens a jar is rebuilt for any change in it.
