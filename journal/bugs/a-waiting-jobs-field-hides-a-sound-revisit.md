# A waiting job's field hid a sound revisit

**Found by** seed 195 of `RandomDeploymentsTest`.

**How it showed.** A page was fetched while a job with a field `body` waited, and that job never went live. A JSON line then repeated the page. Its next revisit was listed for a new fetch, as it was not in a store without the deployment.

**Cause.** A key's validators are bound to its record's fingerprint, so that they match no other record. That fingerprint also covered the waiting job's fields, which the archive filled and the JSON line did not.

**Fix.** A line with such a field also carries its fingerprint in the live job's fields (`StandIn.live`), and validators are bound to that. A fetch binds them to its whole fingerprint too, for the time after the cutover.
So a page that was fetched while a job waited counts like one from just before that deployment: a later line that lacks the new field still repeats it.

| other option | why not |
| --- | --- |
| Judge it in `RevisitGuard`, which knows the live job | A revisit that is added at the batch's end no longer keeps out an older fetch of that batch |
| Bind the validators anew at each line that is equal in the live fields | They must also outlast a different line, and match once the first record is back |

**Test.** `RandomDeploymentsTest.aDeploymentLeavesNoTraceInTheListToRefetch`.

**Cost.** While a job with other fields waits, each line of an input with a field `url` is hashed twice. A fetched page then takes about 100 bytes more in the order set.
