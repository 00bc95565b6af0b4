# A folder with two builds deployed the old one

**Found by** an independent trial of the known wrong answers.

**How it showed.** After a change of version without `mvn clean`, `deploy --jar FOLDER` exited with 0, and the old code went live.

**Cause.** The first jar wins. Only the job's class was compared, and only for a warning.

**Fix.** `DuplicateBuilds` refuses jars that differ in one of the job's own classes, or that both have the job's class and differ in any class or resource.

**Test.** `LiveJobTest.twoBuildsOfTheJobAreRefusedButLibrariesMayOverlap`. `FirstHourTest` asserted the warning, and now asserts the refusal.

**Cost.** Such folders are refused. One pass over the jars' directories; not measured.
