# A copy of all settings mixed rows

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** A library copied all properties or variables, and looked one up in its copy. The setting changed, and a version had rows of both values.

**Cause.** Only look-ups in the original maps were noted.

**Fix.** If a step can take all settings, each of its literals is compared as the name of one. Once it has taken all properties, so are the JVM's `-D` options. To compare all variables lost, since some differ in every shell.

**Test.** `RedeployTest.norDoesASettingThatALibraryTakesFromACopyOfAll`.

**Cost.** For such a job, any other `-D` option causes a full run.
