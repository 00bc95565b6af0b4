# An outer query's aggregate was computed in its subquery

**Found by** an independent trial of views in SQL.

**How it showed.** `SELECT (SELECT COUNT(*) FILTER (WHERE a.x > 1)) FROM a` had a row for each row of `a`, and PostgreSQL gives one. So had `(SELECT MAX((SELECT a.x))) FROM a`. The sound `MAX(a.x) FILTER (WHERE d.w > 1)` was refused.

**Cause.** An aggregate that names only outer columns belongs to the outer query. The refusal of that looked at the planned value, which lacks the filter, and in which a nested query is a column of the subquery.

**Fix.** The refusal goes by the names that are written in the aggregate and its filter.

**Test.** `RefusalsTest.aStatementIsRefused` and `AsInPostgresTest.eachListedQueryIsRight`.

**Cost.** None.
