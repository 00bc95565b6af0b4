# One version from a fast clock stopped `--keep-for`

**Found by** an independent trial of the operator's tools.

**How it showed.** No version expired for two days after one had been published under a clock that was so far ahead.

**Cause.** Clean-up stopped at the first version whose successor was not old enough.

**Fix.** For a time that is still to come, it takes the next version's.

**Test.** `VersionsTest.aVersionFromAFastClockDoesNotStopExpiry`.

**Cost.** None measured.
