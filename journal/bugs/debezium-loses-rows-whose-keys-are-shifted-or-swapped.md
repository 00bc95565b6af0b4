# Rows whose keys were shifted were lost

**Found by** an independent trial of sources.

**How it showed.** `UPDATE t SET id = id + 1` under a deferrable key lost two of three rows.

**Cause.** A key's create came before the delete of the row that had it.

**Fix.** `SharedKeys` stops at a delete or update whose old row is not the one that its transaction created under that key, and at a row that seems to move twice.

**Test.** `TopicHistoryTest.aShiftOfKeysStopsInAnyBatch` and `aTransactionMayDeleteItsOwnRowButNoOlderOneOfThatKey`.

**Cost.** Under the full identity, two changes of one row's key in a transaction need `deferrable=false`. [Some cases leave no trace](../kafka-evidence.md), so the guide rules such keys out.
