# A cancelled deployment's check dropped an archive's pages

**Found by** an independent trial of the leads of losses.

**How it showed.** A web archive was accepted while a job with a stricter `checkingKeys` waited. That job was cancelled, and the live job never got the pages and deletes that the check had refused.

**Cause.** An archive's page was skipped if any job's check refused it.

**Fix.** Only the live job's checks skip a page. If the waiting job alone objects, the archive is refused, as a line in any other format is.

**Test.** `InputChecksTest.aJobThatIsNotLiveDropsNoPageOfAnArchive`.

**Cost.** Such an archive must wait for the cutover or the cancellation.
