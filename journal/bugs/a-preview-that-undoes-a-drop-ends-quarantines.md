# A preview that undid a drop ended quarantines

**Found by** an independent trial of the fixes to snapshots and previews.

**How it showed.** A field was dropped, and the earlier job was previewed before the next batch. Even after its cancellation, a line that differed only in that field ended a quarantine.

**Cause.** To allow the undo, the version with just the live job's fields is retired, or never made. The preview's then stands in for it.

**Fix.** A cancellation makes that version, if the field is optional. **Two cases are open:** while the job waits, and if the field is required. A version without a required field would shut out a job that goes live just as it is cancelled. A retired version could serve the comparison, but the readers of repeats and archives cannot look one up. With a required field, lines without it stay refused too. To deploy the live job again ends that.

**Test.** `LiveFieldsTest.aQuarantineOutlastsACancelledUndoOfADrop`. The two after it are expected to fail.
