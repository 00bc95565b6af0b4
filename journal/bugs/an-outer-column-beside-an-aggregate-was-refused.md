# An outer column beside a subquery's aggregate was refused

**Found by** an independent trial, with generated subqueries.

**How it showed.** `(SELECT SUM(n) - o.qty FROM lines l WHERE l.o = o.id)` was refused with "Expression 'o.qty' is not being grouped", as was such a column in a subquery's `HAVING`.

**Cause.** Calcite wants every column outside an aggregate to be grouped, even one of an outer query.

**Fix.** `OuterColumns` writes such a column as `(SELECT o.qty)`, which Calcite accepts. Adding it to the `GROUP BY` would lose the one row of an empty total. If the outer query has groups too, the subquery may still be refused, but with that cause.

**Test.** `AsInPostgresTest.eachListedQueryIsRight`, from that query's line on.
