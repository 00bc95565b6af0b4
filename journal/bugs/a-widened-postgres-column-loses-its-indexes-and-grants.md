# A widened PostgreSQL column lost its indexes and grants

**Found by** an independent trial of the sinks' and the guard's fixes.

**How it showed.** An index and a column's grant were gone after `int` became `long`.

**Cause.** The column was dropped and added.

**Fix.** Its type is altered while the table is empty. See [the design](../postgres-rewrites.md).

**Test.** `PostgresSinkIT.aColumnOfAnotherTypeKeepsItsIndexesAndGrantsAndTriggersSeeOnlyChanges`.
