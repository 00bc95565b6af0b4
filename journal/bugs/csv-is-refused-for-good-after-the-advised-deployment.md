# CSV was refused for good after the advised deployment

**Found by** an independent trial of the fixes to rows, scratch folders, CSV and clocks.

**How it showed.** Sound files were refused while the job with `@TrustedCsv` waited to go live.

**Cause.** Only the live job's mark was read.

**Fix.** The mark of either job counts. Its Javadoc now also says that `\N` is still no value, which the same trial had not expected. To make that text would have changed the records of a repeat.

**Test.** `WaitingJobTest.aWaitingJobMayVouchForCsv`.

**Cost.** A deployment that is cancelled has vouched for the batches that came while it waited.
