# `repair` gave up a quarantined record without listing it

**Found by** an independent trial of earlier leads.

**How it showed.** It said that no current record was lost. After a later release, no run published.

**Cause.** `LostBodies` looked only at the current records.

**Fix.** It looks at the quarantined ones too.

**Test.** `RepairCommandTest.aQuarantinedRecordWhoseBodyIsLostIsListed`.
