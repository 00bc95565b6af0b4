# `CASE` did not guard a subquery

**Found by** an independent trial of views in SQL.

**How it showed.** `CASE WHEN kind = 'user' THEN (SELECT … CAST(target AS BIGINT)) END` failed every run.

**Cause.** The subquery was joined to all rows.

**Fix.** `Scope` knows the guards around each subquery. `Correlation` computes a key that can fail only under them, and takes its domain only from rows that pass. See [our own parser](../sql-parser.md).

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.

**A second fix.** An independent trial found that the guard covered neither the subquery's own rows, nor a column from two queries out or from an outer join's other side. Now each division, cast of text or other partial function in a guarded subquery uses a *gate*: a made-up column of the outer query, which only the guarded domain has. `Correlation` then computes it after the join with that domain, as it does for any outer column. A semi join below the expression would not do, since filters are pushed through it. That gate [paired all rows](a-guarded-subquery-paired-all-rows.md), and was replaced.

Such a subquery now saves its rows in that join. So sums and products are not gated, and their overflow still fails the run. `SqlJobTest.aCaseGuardsWhatASubqueryComputesOfItsOwnRows`, the test after it, and eleven lines of `postgres.sql` show the fix.
