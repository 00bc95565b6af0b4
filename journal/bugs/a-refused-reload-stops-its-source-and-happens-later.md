# A refused reload stops its source and happens later

**Found by** an independent trial of clients' requests.

**How it showed.** A refused reload stopped a sound source, and later deleted another source's records.

**Cause.** The empty position was committed before the first batch.

**Fix.** The first batch's commit gives up the position.

**Test.** `SourceRewindTest.aRefusedReloadLeavesTheSourceAsItWas`.

**Cost.** None.
