# A replay ignores the record budget

**Found by** an independent trial of the operator's tools.

**How it showed.** A slow, sound record was quarantined.

**Cause.** The replay quarantined any failing records, up to the old store's count.

**Fix.** It repeats quarantines by their keys. `restore` and `backup` take `--record-budget`.

**Test.** `ReplayDecisionsTest.aRecordOverItsBudgetDoesNotTakeThePlaceOfAnotherInQuarantine`.
