# The Iceberg sink overwrote a user's tag

**Found by** an independent trial of earlier leads.

**How it showed.** A user's `v3` on version 1 was moved, and later removed.

**Cause.** The sink set its tag without looking.

**Fix.** It refuses that version and names the tag.

**Test.** `IcebergSinkIT.aUsersTagWithTheNameOfAVersionStays`.
