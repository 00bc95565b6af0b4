# A new PostgreSQL column was out of order

**Found by** a review of changed tests. The comparison of rows had been made to ignore the order.

**How it showed.** `SELECT *` gave a new field last, where 0.3.0 gave the job's order.

**Cause.** Tables are now altered in place, and PostgreSQL adds only at the end.

**Fix.** Later columns are added again, with their indexes, unless something else of a user's depends on them. See [the design](../postgres-rewrites.md).

**Test.** `SinkContract` compares the order again.

**Cost.** A field in the middle rewrites its table.
