# One long key stopped the PostgreSQL sink in a database that publishes

**Found by** an independent trial of other systems' contracts.

**How it showed.** Each change failed with "does not have a replica identity".

**Cause.** A table without a primary key got no other identity.

**Fix.** Such tables, and staging tables, get `REPLICA IDENTITY FULL`.

**Test.** `PostgresSinkIT.aPublishedTableChangesThoughItHasNoPrimaryKey`.

**Cost.** Under `wal_level = logical`, their changes log the old row too.
