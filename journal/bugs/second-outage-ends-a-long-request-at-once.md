# A second outage ended a long request at once

**Found by** an independent trial of the fixes to sending batches.

**How it showed.** A `run` met one restart, worked for over two minutes, and failed without a retry at the next.

**Cause.** The time in which a server worked on the request counted as time of retrying.

**Fix.** The retry timeout starts again after a try that a living server held for long, up to four times.

**Test.** `ClientTest.timeOfWorkBetweenTwoOutagesIsNotTimeOfRetrying`.

**Cost.** A request that always fails late is given up later.
