# A parser of our own for SQL

**The problem.** 0.4.0 passed 20,000 queries of sqllogictest and our random ones, and still published 0 for `a / b::FLOAT`. Independent trials found 17 faults. Our generator had put parentheses around everything and qualified every name, so it tested the planner and never the reading of the text.
Most of the faults were Calcite's reading: its precedence, its `USING`, its aliases, and functions that it rewrites before we see them.

## Options

| option | why not, or why |
| --- | --- |
| Check Calcite's parse tree against a list, and regroup it | Not built. The tree has no parentheses, so `(a / b)::FLOAT` and `a / b::FLOAT` are the same tree, and `x ISNULL` is an ordinary alias |
| Add parentheses to the text, and leave the rest to Calcite | Not built. Placing them needs a whole parser, and then two grammars must agree |
| **Parse the manual's list ourselves, into Calcite's tree** | What is not listed has no rule, so it is refused with its line. The Babel parser is gone |
| Mend Calcite's `USING` and aliases in its validator | 0.4.0 did so for `ORDER BY` and `QUALIFY`, and missed `FILTER` |
| **Resolve all names first** | `Binder` hands on a query with qualified columns, unique aliases and only `ON`. It also ended the refusals of a `USING` column in `WHERE`, and of `SUM(qty) AS qty … ORDER BY SUM(qty)` |

Calcite now gives types, checks grouping and builds the raw steps.

## Division

All our integers have 64 bits, but PostgreSQL truncates `SUM(int) / n` and not `SUM(bigint) / n`, `EXTRACT(…) / n` or `FLOOR(int) / n`.
A sentence in the manual would have left `SUM(cents) / 100` silently different, and a refusal would have hit ordinary queries. Making such sums decimals would have changed the columns of every sink.
So `Width` follows PostgreSQL's type beside ours, only to choose the division and the rounding of a cast.

These differences stay, and the manual has them: quotients and means are doubles, `ROUND` of a double takes halves away from zero, `SECOND` is whole, a date plus days is a date, `TIMESTAMP` heeds an offset, and a decimal as text has its type's places.

## Jobs of 0.4.0

Their jars hold the SQL and its Java. Before a process first runs or builds such a job, it plans the SQL again and compares the Java of each view. If all are equal the job goes on. Otherwise the run fails and names the views.
Stopping every old job would have stopped the sound ones too. Deploying by itself would have changed rows, columns and keys under a sink without anyone asking, and the old job would have gone on publishing during the build.

**Cost.** A sound view can stop too: of the 118 queries of `QueriesTest`, 5 have other Java now (two for `USING`, and one each for a decimal's quotient, `EPOCH` and a `LIKE` whose pattern is a column). The check loads Calcite once in a process. The tables that 0.4.0 published are still served until the new deployment is live.
A quotient of decimals is now computed in decimals, and each record's decimals are checked when they are read. Neither was timed.

## The generator

`WrittenQueries` pastes phrases together with no regard to precedence, and PostgreSQL 15 says what they mean. It uses bare names, stars, aliases that hide columns, quoted constants, commas and chains of `USING`.
Each query is compared after a load and two incremental changes. Those that PostgreSQL refuses or fails on are left out. It does not write the differences above.

| compiler | seeds of 120 queries | PostgreSQL answers | right | refused | wrong, or failed its run |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 101 to 105 | 526 | 331 | 158 | 37 |
| this one | 101 to 130 | 3,165 | 3,151 | 14 | 0 |

Seven of the 14 have a `HAVING` that Calcite finds to be never true, and six use a quotient or an `EXTRACT` where our type for it does not fit. `AsInPostgresTest` runs one seed, in about 20 s, and 12 with all seeds.
The 20,000 queries of sqllogictest have the same outcomes as before, and all of TPC-H is accepted and equals DuckDB.

On the way the generator found `CONCAT` of a condition, `GREATEST` with a quoted constant, and two failures inside Calcite. Twice it also wrote a computed date as text, which is one of the differences above, so that phrase now casts to `DATE` first.
A wrong guess: we first let a column always beat an alias in `HAVING`, as PostgreSQL does. That refused `SUM(a) AS a … HAVING a > 1`, which 0.4.0 and other databases take. Now the alias counts if no group has the column.
