# A rewritten lake file released its quarantined records

**Found by** an independent trial of lake sources.

**How it showed.** A compaction, or an update of a neighbouring row, published a record that was quarantined.

**Cause.** Each row of a removed file was sent as a delete, and a delete discards a quarantine.

**Fix.** Only keys that the new snapshot lacks are deleted. The check for unique keys already reads both sides, and now returns those rows.

**Test.** `LakeSourceContract.neitherARewriteNorANewFieldEndsAQuarantine`.

**Cost.** None. The workers no longer read the removed files of a compaction.
