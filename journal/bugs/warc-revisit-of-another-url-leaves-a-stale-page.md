# A revisit of another URL left a stale page

**Found by** a review of the known limits, and shown by an independent trial of them.

**How it showed.** A page had become equal to another, so the crawler wrote a revisit record. The batch was accepted, and the page kept its old content.

**Cause.** Such records were only counted.

**Fix.** The batch does not hold what it says that the page now is, so it is refused, unless it has `--skip-revisits`. To copy the other page lost: it mostly lies in an earlier crawl, whose revision the store may no longer have.

**Test.** `WarcTest.revisitsOfAnotherUrlAreCountedAndOneOfA404Deletes` and `TargetContract.revisitRecordsAreReportedAndKeptOutOfSnapshots`, which asserted the old behaviour. They now assert the refusal, and then all that they did.

**Cost.** A crawler that deduplicates across URLs must stop that, or give that option and so accept such pages. It is `skip_revisits=true` over HTTP, and `CHANGES_SKIPPING_REVISITS` in the client.
