# A read error leaves a record in quarantine

**Found by** an independent trial of the local disk.

**How it showed.** One failed read of a batch that a snapshot followed, and the version lacked a record which that batch had taken out of quarantine.

**Cause.** `PendingScan` and `KeyLookup` passed over such a batch, so that a snapshot could get past damage.

**Fix.** A batch before a snapshot is read only if a quarantine from before the snapshot has no release after it. Then an error fails the run, and names the file. `release --all` gets past damage that lasts.

**Test.** `QuarantineTest.aSnapshotGetsPastADamagedBatchOnceNoQuarantineDependsOnIt`, which replaces a test that asserted the wrong table.

**Cost.** With records in quarantine, a damaged batch needs a release as well as a snapshot.
