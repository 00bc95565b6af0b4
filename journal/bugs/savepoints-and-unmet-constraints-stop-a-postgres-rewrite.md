# Savepoints and unmet constraints stopped a PostgreSQL rewrite

**Found by** an independent trial of the fixes of sinks and disks.

**How it showed.** A new field stopped the sink if its URL had `autosave`, or if old rows broke a user's `NOT VALID` constraint. No release had this bug.

**Cause.** `COPY FREEZE` must share its subtransaction with the truncation, and checks every row.

**Fix.** The sink turns the driver's savepoints off. Under such a constraint no column moves, so a new one comes last.

**Test.** `PostgresSinkIT.aRewriteWorksThoughTheUrlAsksForSavepoints` and `aNewFieldIsNotStoppedByAConstraintFromWhichOldRowsAreExempt`, with a check and with a foreign key.

**Cost.** A change of type still stops at a constraint that old rows break. The error names it.
