# A compaction brought back what a lake source had skipped

**Found by** an independent trial of lake sources.

**How it showed.** Rows that a rollback undid, and `--skip` left out, were published again once their file was rewritten.

**Cause.** A rewritten row cannot be told from a new one without keeping the skipped rows.

**Fix.** Lake sources refuse `--skip`, since their input always equals one snapshot. One that has skipped under 0.4.0 stops until it is reloaded.

**Test.** `LakeSourceContract.aReplayTakesAgainWhatARollbackUndid`.

**Cost.** Bad rows must be corrected in the table, or quarantined.
