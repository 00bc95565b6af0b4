# A copy with other partitions accepts a batch that stops all runs

**Found by** an independent trial of the operator's tools.

**How it showed.** The copy accepted a staged file whose markers named an expired version.

**Cause.** It expired versions without a basis fence.

**Fix.** It commits the fence first.

**Test.** `MarkersTest.aCopyWithOtherPartitionsAcceptsNoMarkerWhoseBasisItLacks`.
