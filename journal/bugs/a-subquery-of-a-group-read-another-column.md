# A subquery of a group read another column

**Found by** an independent trial of generated subqueries against PostgreSQL.

**How it showed.** `SELECT team1, team2, SUM(goals) AS goals, (SELECT MAX(id) - g.team1 FROM teams) FROM g GROUP BY team2, team1` subtracted `team2`. Two aliases that swap names did the same. With other names such queries were refused.

**Cause.** Calcite numbers an outer column among those of the `FROM` clause, and corrects that for a `GROUP BY` only one subquery deep. We told the two cases apart by the columns' names, without their last digits.

**Fix.** Each column gets an alias that no other has, also in Calcite's steps, and an outer column is found by that name. No number is trusted. Of 700 generated queries, none compiles to other Java than before, so no sound job has to be deployed again.

**Test.** Five lines of `postgres.sql`.

**Cost.** None.
