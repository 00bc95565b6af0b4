# A cancelled job went live, and batches lacked its new field

**Found by** an independent trial of the known losses and hangs.

**How it showed.** A run slept just before the cutover. `cancel --deployment` succeeded and retired the new field, a batch was accepted without it, and then the job went live.

**Cause.** The cutover looked at the deployment log, and then committed to the version log. Nothing ordered the two. The same held for a job that was superseded, or that failed in another process.

**Fix.** The cutover first claims its version's number in the deployment's record. Whoever ends the deployment decides that version first, if need be by publishing a copy of the one before, and then replaces the record by compare-and-set (`CutoverFence`). To refuse the `cancel` instead would have let a dead process block it.

**Test.** `LiveJobTest.aCancelEitherStops…` and `aJobThatHasBeenSupersededMakesNoVersion` act at each step of a build.

**Cost.** One more commit to the deployment log for each attempt at a cutover, and a version without changes if one is fenced. From the claim until the job is live, the record has the field `claimed`, which earlier releases refuse. Time not measured.
