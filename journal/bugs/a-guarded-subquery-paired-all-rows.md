# A guarded subquery paired all its rows with all outer keys

**Found by** an independent trial of [the fix for `CASE`](case-did-not-guard-a-subquery.md).

**How it showed.** `CASE WHEN cents > 0 THEN (SELECT n FROM spent WHERE spent.customer = o.customer) END`, where `spent` sums a quotient, took time and disk by the square of its rows. One of 360 generated queries also became too large for Java.

| 2,000 orders, one run each | first run writes | one changed row reads |
| --- | --- | --- |
| before that fix | 200 kB | 70 kB |
| with it | 14.9 MB | 15.1 MB |
| now | 216 kB | 78 kB |

**Cause.** Each division used a made-up column of the outer query. So its step was computed for each value of all the outer columns in use, and an equality with a division was no longer a join's key.

**Fix.** No expression changes. `Gate` puts a semi join above each of the subquery's tables, with one row that exists while an outer row passes the guards. `Filters` pushes nothing below it. Binding the made-up column apart from the other outer columns would not have brought the keys back.

A first version bound that row anew for each table of a nested subquery. Then 4 of 500 generated queries were too large for Java, and a later one did not compile in ten minutes.

**Test.** `SqlJobTest.aGuardedSubqueryPairsOnlyTheRowsThatMatch`, and the two longest lines of `postgres.sql`.

**Cost.** Such a subquery saves the used columns of each of its tables once more.
