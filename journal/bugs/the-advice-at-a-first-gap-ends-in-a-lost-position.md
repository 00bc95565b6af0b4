# The advice at a quiet topic's first gap ended in a lost position

**Found by** an independent trial of the connectors.

**How it showed.** The source asked for `delete.retention.ms`, and with it called itself late.

**Cause.** A quiet look's time was saved only with that option.

**Fix.** It is saved for every compacted topic, and at each stop.

**Test.** `TombstoneGuardTest.aQuietTopicsTimeIsRenewedWithoutTheOption`.
