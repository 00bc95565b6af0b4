# A `GROUP BY` that repeats a subquery was refused

**Found by** an independent trial of the clients.

**How it showed.** `SELECT CASE WHEN c IN (SELECT …) … END, COUNT(*) FROM o GROUP BY` the same `CASE` got "Expression 'o.c' is not being grouped". PostgreSQL and 0.4.0 answer it.

**Cause.** The binder gives each table an alias that no other has. So the two copies of the subquery differed, and Calcite did not see that the key was the selected value.

**Fix.** A key of `GROUP BY` or `ORDER BY` that has a subquery, and is written as a selected value is, becomes that column's number. A later trial selected the subquery twice, so `GROUP BY` now gets the numbers of all copies. It also found `GROUP BY TIMESTAMP '…'` refused as a constant, which to PostgreSQL is a cast. Dates and timestamps now pass.

**Test.** Eleven lines of `postgres.sql`, which `AsInPostgresTest.eachListedQueryIsRight` compares with PostgreSQL.

**Cost.** None. A copy in `HAVING`, inside a larger value or in other letter case is still refused.
