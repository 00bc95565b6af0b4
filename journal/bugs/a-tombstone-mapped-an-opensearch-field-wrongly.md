# A tombstone mapped an OpenSearch field wrongly

**Found by** an independent trial of the fixes of connectors.

**How it showed.** A default pipeline made a number of a field, and the final one renamed it. The new field was mapped as text, so ranges were wrong. No release had this bug.

**Cause.** After [an earlier fix](a-default-pipeline-showed-a-late-tombstone.md), a tombstone with its row's fields skipped the default pipeline.

**Fix.** That is undone. The sink simulates the default pipeline on one such tombstone of each bulk, and stops if the flag is dropped, which the guide forbids. A user who may not simulate is trusted.

**Test.** `OpenSearchSinkIT.aTombstoneMapsNoFieldOtherwiseThanItsRow`.

**Cost.** Two more requests for each bulk, if the final pipeline needs a field.
