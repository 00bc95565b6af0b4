# A HAVING with two correlated subqueries was refused

**Found by** an independent trial of [the fix for outer columns](a-subquery-of-a-group-read-another-column.md).

**How it showed.** `HAVING EXISTS (… o.qty) OR EXISTS (… o.qty)` "uses the outer column from here", or was "too intricate to plan". So was a nested subquery of a group that has all its table's columns.

**Cause.** Calcite gives each subquery of a `HAVING` a variable of its own, and declares only the first there. It puts another on the select list, and fails if it has left that out as changing nothing. And a `GROUP BY` of all columns renames the step that had their unique names.

**Fix.** An undeclared variable's column is looked for by name in the filters around it. Such a select list gets a spare value, and the unique names a second step. Of 210 queries with a `HAVING`, none that was accepted compiles to other Java.

**Test.** Six lines of `postgres.sql`.

**Cost.** None.
