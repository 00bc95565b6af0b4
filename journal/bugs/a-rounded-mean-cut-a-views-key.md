# A rounded mean cut a view's key to one column

**Found by** an independent trial of views in SQL.

**How it showed.** `GROUP BY city, status` with `ROUND(AVG(…))` had the key `city`, which stopped the sinks.

**Cause.** `Modules.keySize` lost the columns at a projection or a subquery.

**Fix.** It follows them down to the aggregate.

**Test.** `SqlJobTest.aViewsKeyIsItsLeadingGroups`.
