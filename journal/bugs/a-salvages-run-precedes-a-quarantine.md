# A salvage's run comes between a record and its quarantine

**Found by** an independent trial of the salvage.

**How it showed.** The old store had quarantined a pending record, and its newest version was damaged. A run among the steps published that record, in a version that stays readable. If it was a poison record, that step failed, and the later ones still led to the right tables.
An automatic quarantine in that version is no step at all, so the last run fails on its record, which must be quarantined again.

**Cause.** With checks, [a run comes before each batch](a-damaged-newest-version-lets-a-held-batch-pass.md) that may have been the first pending one, and so before a quarantine too.

**Why it stays.** Only the damaged version said whether the record had been published. If it had, the checks need that run to judge the quarantine. Each such version reflects a start of the log, as the old store's might have. The step that announces those runs now says to go on if one fails on a record.

**Test.** `SalvageStepsTest.noVersionHasARecordThatWasQuarantinedWhileItWasPending` is expected to fail.
