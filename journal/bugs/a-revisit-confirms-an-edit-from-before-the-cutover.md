# A revisit confirmed an edit from before the cutover

**Found by** an independent trial of [the fix before it](a-waiting-jobs-field-hides-a-sound-revisit.md), which caused it.

**How it showed.** While a job that adds `html` waited, a page was fetched, and a JSON line then edited only its `html`. After the cutover a revisit of that fetch was accepted, and the edit stayed.

**Cause.** Revisits went by the record's fingerprint in the fields of the job that was live when it came, even once another job was.

**Fix.** That fingerprint carries a hash of those fields, and a revisit one of the fields that are live as it comes. If they differ, the whole record counts.
To let the whole record count for every JSON line is simpler, but a cancelled job would then leave a trace again.

**Test.** `RandomDeploymentsTest.aWaitingJobsFieldCountsForRevisitsOnceThatIsLive`.

**Cost.** Once an input's fields have changed, each pending revisit takes 40 bytes more. If one job is cancelled and another changes the fields, such an edited page is listed for a new fetch.
