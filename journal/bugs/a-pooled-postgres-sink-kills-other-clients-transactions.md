# A pooled PostgreSQL sink ended other clients' transactions

**Found by** an independent trial of earlier leads.

**How it showed.** Behind PgBouncer in transaction mode, another client's transaction was ended.

**Cause.** The sink ends stale sessions by name, and the name stayed on the pooled connection.

**Fix.** The name lasts for one transaction.

**Test.** `PostgresSinkIT.aSessionHasTheStepsNameOnlyWithinATransaction`.
