# A salvage dropped quarantined records and remembered deletes

**Found by** an independent trial of the operator's tools.

**How it showed.** The salvage said that nothing was lost. But a quarantined record was in no file, and a late line revived a deleted record.

**Cause.** It walked only the current records.

**Fix.** It walks the quarantined records and the order values too, and prints the `release` and `quarantine` commands.

**Test.** `RandomLostFilesTest` in `cli`.
