# A map's set-up gets a sound record quarantined

**Found by** an independent trial of the known losses.

**How it showed.** A map filled a cache on disk on first use. The first record exceeded its budget and was quarantined, and the others then passed.

**Cause.** One excess of the time budget was believed at once.

**Fix.** Once the rest of the run has succeeded, it is tried again with those records. Only one that fails again is quarantined, and if all do, the earlier result is used.

**Test.** `QuarantineTest.aRecordThatPaidForItsMapsSetUpIsNotQuarantined`.

**Cost.** A record that really is too slow costs its budget, and the run up to it, twice. Without automatic quarantine, the failure still names the record that met the set-up.
