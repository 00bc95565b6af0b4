# A waiting job changed exports, floats and unnamed inputs

**Found by** looking for [the same mistake](a-cancelled-deployment-suspends-the-live-jobs-order.md) elsewhere.

**How it showed.** While a job waited, `export --input` lacked the live order's values, and a producer that named no input was refused if that job had two. By reading, a float that was kept as a double was rounded twice.

**Cause.** The first two asked the newest job.

**Fix.** They ask the live job. The rare number that would round otherwise is refused until the cutover.

**Test.** `WaitingJobTest.anExportHasTheLiveJobsOrderValues` and `aFloatIsNotRoundedTwiceForAJobThatWidensIt`, and `LiveJobTest.aProducerNeedNotNameTheLiveJobsOnlyInput`.

**Cost.** That refusal.
