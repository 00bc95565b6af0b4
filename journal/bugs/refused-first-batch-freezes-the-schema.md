# A refused first batch froze the schema

**Found by** an independent trial of sending data.

**How it showed.** A store's first batch was a WARC snapshot with a 304. It was refused, yet a job with a new required field could no longer be deployed.

**Cause.** The schemas were sealed before the checks of the archive, and before files were checked for changes.

**Fix.** Those checks come first.

**Test.** `InputChecksTest.aRefusedFirstBatchLeavesTheSchemaOpen`.

**Cost.** None.
