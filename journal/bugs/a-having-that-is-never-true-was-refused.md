# A HAVING that is never true was refused

**Found by** sqllogictest, and by [the generated queries](../sql-parser.md).

**How it showed.** `deploy` refused `HAVING COUNT(*) > NULL` and `HAVING FALSE`.

**Cause.** Calcite replaces such a query by a table without rows, for which the planner had no step.

**Fix.** That table is one row behind a false filter. Calcite's simplifier is off, so only a constant or a comparison with `NULL` leads there.

**Test.** Six lines of `postgres.sql`. Another 360 queries with a `HAVING`, most of them generated, ran once beside PostgreSQL: 351 were right, 4 refused, and none wrong. PostgreSQL did not answer 5.

**Cost.** None.

## What stays refused

`RefusalsTest.aNestedRankingOrOuterColumnIsAccepted` has an example of each of the first three, and is expected to fail.

- A ranking in a subquery of `HAVING`, or of a window's `ORDER BY`. Calcite's validator looks for `OVER` inside subqueries too, so a fix must replace its checks.
- An outer column in a subquery of the values of a query whose `HAVING` is never true, if Calcite has lost its name.
- An outer column in a `HAVING` several subqueries deep, which Calcite fails to translate.
- `SELECT DISTINCT` under a `HAVING` such as `x > NULL AND COUNT(*) > 1`, on which Calcite fails an assertion. An independent trial met it in 4 of 420 such queries.
