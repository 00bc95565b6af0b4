# A forced policy hid rows from the PostgreSQL sink

**Found by** an independent trial of the fixes of connectors.

**How it showed.** Under `FORCE ROW LEVEL SECURITY`, a row that the job had deleted stayed, also after a reload.

**Cause.** PostgreSQL leaves hidden rows out of a `DELETE` in silence.

**Fix.** The commit lifts `FORCE` and sets it again, within its transaction. It does not if a policy for all commands shows the sink every row, and no restrictive one applies. `row_security = off` would refuse even such a table.

**Test.** `PostgresSinkIT.aForcedPolicyHidesNoRowFromTheSink`.

**Cost.** Readers of such a table wait for each commit that changes it, and the commit for them. A policy `USING (true)` for the sink's user avoids that.
