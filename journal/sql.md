# Views in SQL

**The problem.** Two lines of SQL took 28 of Java, and an analyst could add no table to `webindex`. The compiler had to give no wrong answer, in about 4,000 lines.

## How much is left to Calcite

| option | why not, or why |
| --- | --- |
| Calcite's decorrelator and rules, then translate its tree | A prototype did so, and ran TPC-H. But it turns EXISTS into joins with aggregates, where we have semi joins |
| Its newer `TopDownGeneralDecorrelator` | Read, not run. Of two equalities on one outer column it keeps only the last, and it assumes that an empty aggregate may vanish under a HAVING |
| **Calcite only parses, finds names and gives types** | Its simplifier, and its folding of casts, are off. We plan from its raw tree. Later we took over [parsing and names](sql-parser.md) too |

Planning is short because a column is an object, not a position. Moving a condition then renumbers nothing, and a correlated column is just one that the subquery does not make.
There are five steps: filter, union, join on equalities, aggregate and ranking. A correlation that is not a plain equality is computed for each distinct outer value, as in Neumann and Kemper's "Unnesting Arbitrary Queries". Outer joins with other conditions, NOT IN and ALL reduce to that.

## Generated Java

Each view is a module on the public API, so a job's jar holds no Calcite, and an edit rebuilds only its view. Eclipse's compiler is used since it needs no JDK. The code may depend on nothing but its statement, so run-time errors name the view and not a line.

SQL's `COUNT(*)` of no rows is a row. The prototype needed an extra input for that, which a rollback could empty. Deriving the row from the view's tables fails exactly when they are empty. So the engine gained `oneRow`.

## Rules where dialects differ

- **What has no value fails the run.** A null would hide a mistake. We feared that a join would evaluate pairs that never exist together, but it does not, and a test holds that.
- **Only a written cast rounds.** Calcite adds casts of its own. One that could lose digits, or parse a column, is refused. Such parsing had failed whole runs of sqllogictest.
- **An alias that hides a column is refused** in an ORDER BY expression or QUALIFY. Calcite takes the alias and DuckDB the column, and we gave other rows than DuckDB until a test asked.
- **Ties are broken by the other columns,** and a LIMIT without ORDER BY is refused.

## What the size cost

The first version had 4,700 lines, and is commit c93505981. It also passed its tests for LAG, LEAD, aggregates over windows, LATERAL, variances, grouping sets and EXCEPT ALL, which were taken out for room. So were two rewrites whose gain was not measured: left joins that a filter makes inner, and conditions implied by an OR.

## sqllogictest

`LogicIT` reaches 20,000 sampled queries incrementally. **None got a wrong answer, and 74 were refused:** 42 for a `HAVING` that compares with `NULL`, 30 for text in the place of a decimal, and 2 that Calcite cannot plan.
Of the others, 19,736 equalled the file, 182 did so in another order, and 8 equalled DuckDB where the file differs.
[Those 42 are now answered](bugs/a-having-that-is-never-true-was-refused.md), as in the file.

## Cost

[The benchmark page](../docs/reference/benchmarks.md#sql) has the figures. They are of `66c65dc5f`, from three runs side by side, each on 8 cores of an otherwise quiet machine. All 22 views equalled DuckDB's.

| | core-seconds | against | share | must |
| --- | --- | --- | --- | --- |
| a refresh of 0.04%, against DuckDB's rerun | 1.36, 1.39, 1.45 | 6.63, 6.36, 7.15 | 0.21, 0.22, 0.20 | 0.25 |
| an edit of one view, against a full run | 88, 86, 86 | 196, 201, 196 | **0.45, 0.43, 0.44** | 0.3 |
| the build, against one without modules | 258, 264, 263 | 254, 244, 238 | 1.07 of the means | 1.2 |

The builds without modules came afterwards, from a patch that is not kept. Their full runs cost 201 to 207. One earlier run on a shared machine had given shares of 0.255 and 0.53.

- Half of a small refresh is outside its tasks: six uploads, compaction, and compiling.
- Of the tasks, query 22 is dearest. It compares customers with an average, so each change pairs all of them again. A join on ranges would mend that.
- At scale 0.2, a module for each view cost 70 core-seconds against 63 for one module in a build, and 39 against 31 in a full run (one run each).
- An edit of one view misses its target, since the backfill runs every view's maps of the inputs that it reads, in newly loaded classes.
