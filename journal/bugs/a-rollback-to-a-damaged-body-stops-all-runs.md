# A rollback to a damaged body stopped all runs

**Found by** an independent trial of the newest fixes.

**How it showed.** The run failed, and said to send the record again. That was accepted, but no run succeeded, even after a snapshot.

**Cause.** A rollback read every body that differed, before the run had decided which lines count.

**Fix.** A body that cannot be read becomes a damaged line of `PartLayout`, which has its key and fingerprint, and throws the original error if the run reads it. The alternative was to look for the key in later batches, which would have repeated the rules for snapshots, orders and quarantine.
As in any first load of small records, a rollback that refills an empty input needs a snapshot. Quarantined records and those of dropped inputs are copied without lines, so their damaged bodies still need a backup or another rollback.

**Since then** [a rule](../hangs-and-clocks.md) has replaced this.

**Cost.** None.
