# `CASE` did not guard a subquery

**Found by** an independent trial of views in SQL.

**How it showed.** `CASE WHEN kind = 'user' THEN (SELECT … CAST(target AS BIGINT)) END` failed every run.

**Cause.** The subquery was joined to all rows.

**Fix.** `Scope` knows the guards around each subquery. `Correlation` computes a key that can fail only under them, and takes its domain only from rows that pass. What a subquery computes from its own rows alone is still not guarded. See [our own parser](../sql-parser.md).

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.

**Still open.** An independent trial of the fix found that a guard does not cover what a subquery computes from a query two levels out, or from the left side of an outer join whose `ON` it stands in. The run fails, and `NULLIF` in the subquery is a way out. `SqlJobTest.aCaseGuardsASubqueryInAnOuterJoinsCondition` is expected to fail.
