# A takeover served an older version

**Found by** reading.

**How it showed.** A backup with other partitions had a pending batch, which the old store then published. The copy lacked no batch, so it took over, and readers went back a version.

**Cause.** Only batches, jobs and connectors were compared.

**Fix.** A takeover, also the launcher's, waits until the restored store has published what the old one had, under a number that is no lower. The refusal says to run it.

**Test.** `TakeoverTest.noStoreTakesOverWithAnOlderVersionThanReadersHaveSeen`.
