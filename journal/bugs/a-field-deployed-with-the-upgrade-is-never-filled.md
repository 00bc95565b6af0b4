# A field that is deployed with the upgrade is never filled in

**Found by** an independent trial of the upgrade from 0.3.0.

**How it showed.** The new release deployed a field before a table source's first read. The input had once had another batch, and the field stayed null, with a warning in the log.

**Cause.** From a position without `schema`, every field passes for one that 0.3.0 added. Those are filled in only where that can undo nothing.

**Fix.** None yet, and none was built. The schema at the source's last batch would also count a field that 0.3.0 added later, and overwrite newer records, which `aTableLeavesANewerRecordAlone` forbids. The schema at the upgrade would do, but is not stored. The changelog says to let the source read first.

**Test.** `UpgradedSourcesTest.aFieldThatIsDeployedBeforeTheFirstReadIsFilledIn`, expected to fail.

**Cost.** None.
