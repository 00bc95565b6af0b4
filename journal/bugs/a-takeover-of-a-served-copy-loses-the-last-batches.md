# A takeover of a served copy loses the last batches

**Found by** an independent trial of the operator's tools.

**How it showed.** `restore --take-over` succeeded, and the new store lacked the last confirmed batches.

**Cause.** If the new store published during the check of the old one, the catch-up left out its copy and reported success.

**Fix.** It replays instead. Before the handover, the takeover compares the stores once more.

**Test.** `TakeoverTest.aCopyThatPublishesDuringTheLastCheckStillGetsTheLastBatch`.

**Cost.** One more comparison of the logs.
