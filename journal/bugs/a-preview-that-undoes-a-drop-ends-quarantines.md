# A preview that undid a drop ended quarantines

**Found by** an independent trial of the fixes to snapshots and previews.

**How it showed.** A field was dropped, and the earlier job was previewed before the next batch. Even after its cancellation, a line that differed only in that field ended a quarantine.

**Cause.** To allow the undo, the version with just the live job's fields is retired, or never made. The preview's then stands in for it.

**Fix.** A deployment gives the live job a version of its own, which is retired from the start. No batch is written in it, so it binds no job, but a batch can name it for comparisons. A cancellation makes a usable version too, if the field is optional. If it is required, that would shut out a job that goes live just as it is cancelled. So lines without the field stay refused until the live job is deployed again.

**Test.** `LiveFieldsTest.aQuarantineOutlastsACancelledUndoOfADrop`. And the two after it.
