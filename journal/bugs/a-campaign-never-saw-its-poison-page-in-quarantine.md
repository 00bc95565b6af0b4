# A campaign never saw its poison page in quarantine

**Found by** the fault campaign `passing`, seed 1, in four minutes on a crowded machine. The bug is the harness's.

**How it showed.** No check broke, but `CONTAINED` had none, so the campaign failed. The servers had quarantined the page twice, and a rollback or a fix had undone that before the next version.

**Cause.** Every other poisoning is to be left alone, so rollbacks and snapshots are skipped during it. But one that had already begun went on, and took up to 30 s. One met each of the three such poisonings.

**Fix.** Such a poisoning first waits up to 20 s for those under way. No check, limit, fault or seed has changed, and the other poisonings still race with them.

**Test.** The campaign, which still fails if `CONTAINED` has no check.
