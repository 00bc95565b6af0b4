# A damaged newest version let a salvage go backwards

**Found by** an independent trial of the operator's tools.

**How it showed.** Since its backup, the old store had published only versions without batches, and the newest was damaged. The salvage's last step had nothing to do, so readers who had seen version 3 got version 1.

**Cause.** The step is a full run only if the old store has a later version, and a damaged one counted as none.

**Fix.** It counts as later.

**Test.** `SalvageStepsTest.soTheyDoIfThatVersionIsDamaged`.

**Cost.** One full run in that case.
