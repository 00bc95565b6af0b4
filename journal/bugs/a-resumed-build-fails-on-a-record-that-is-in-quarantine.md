# A resumed build failed on a record that is in quarantine

**Found by** an independent trial of sliced runs.

**How it showed.** After a kill, a sound deployment failed for good.

**Cause.** A resumed build took all batches since its base, also those that the old job had published meanwhile. It applied them without the old job's automatic quarantine.

**Fix.** It takes only the batches that it began with, and catches up by the difference of versions. If the job fails on those, the build starts once more from the newest version.

**Test.** `SlicedRunsTest.aResumedBuildDoesNotFailOnARecordThatIsInQuarantine`.

**Cost.** A faulty job whose build was resumed is built twice before it fails.
