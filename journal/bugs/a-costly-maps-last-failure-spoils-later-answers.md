# A costly map's last failure could spoil later answers

**Found by** an independent trial of the fixes for changed jobs, as a lead.

**How it showed.** A function failed all its attempts, and left a static field half updated. The next run saved wrong answers from it.

**Cause.** The job was loaded afresh only if the map had a single attempt.

**Fix.** It is after the last attempt, whichever that is.

**Test.** `SpoiledCostlyMapTest`, with `retries`.

**Cost.** One more load of the job for each run that an outage fails.
