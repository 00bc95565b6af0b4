# `CASE` did not guard a subquery of many rows inside a subquery

**Found by** an independent trial of [the fix for `CASE`](case-did-not-guard-a-subquery.md).

**How it showed.** Every run failed, though no row took the branch. A `SUBSTRING` of a negative length did the same, and so did a divisor that is always 0.

**Cause.** The list of what can fail on ordinary values lacked the first two, and `REGEXP_EXTRACT` of a computed group, and any constant passed for a safe divisor. So the subquery got no gate.

**Fix.** It has them, after a look at every function of the runtime that throws. Only a positive constant is safe.

**Test.** Six lines of `postgres.sql`.

**Cost.** Such a subquery gets [a gate](a-guarded-subquery-paired-all-rows.md).
