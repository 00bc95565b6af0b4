# A PostgreSQL standby showed two versions at once

**Found by** an independent trial of the fixes of sinks and disks.

**How it showed.** After a rewrite, an open snapshot on a hot standby had one table at version 2 and another at version 1. No release had this bug.

**Cause.** The sink waited only for the snapshots that the primary lists for its database.

**Fix.** The sink waits until PostgreSQL can freeze the checkpoint's row: see [the decision](../postgres-rewrites.md).

**Test.** `PostgresSinkIT.aStandbysReaderOfAnEarlierVersionNeverSeesRewrittenRows`, with and without feedback.

**Cost.** A rewrite waits for all that holds back a vacuum, such as an abandoned replication slot. A standby without feedback cancels older transactions, as after any vacuum.
