# Two builds that differed in a plug-in deployed the old one

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** The new build had another line in `META-INF/services`, and the old plug-in went live.

**Cause.** The search for two builds skipped all of `META-INF`.

**Fix.** It compares `META-INF/services` too. Entries that only one jar has are still allowed, as for a thin jar beside its fat one.

**Test.** `LiveJobTest.twoBuildsOfTheJobAreRefusedButLibrariesMayOverlap`.

**Cost.** A thin jar beside a fat one with merged services is refused.
