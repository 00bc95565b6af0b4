# A new field dropped the access rules of a sink's table

**Found by** an independent trial of the documented limits.

**How it showed.** After a deployment, a reader saw rows that a policy had hidden.

**Cause.** The sink dropped the table, and renamed another to its name.

**Fix.** The table is altered in place. A policy or view on a column that must go stops the sink.

**Test.** `PostgresSinkIT.aNewFieldOrKeyKeepsTheAccessRules`.

**Cost.** Readers of that table wait while its rows are merged, and no longer only for a rename.
