# A comment stopped the PostgreSQL sink

**Found by** an independent trial of the sinks.

**How it showed.** After `COMMENT ON TABLE`, the sink said that it had not made the table, and advised to drop it.

**Cause.** It knew its tables only by their comments.

**Fix.** The stamp's comment, which each commit writes, ends with a copy of the mark. That counts if the table also has the sink's trigger, since `CREATE TABLE … LIKE` copies the stamp. A user's comment is never overwritten. A stamp of 0.4.0 has no copy, so its table counts only under a name that the sink needs, and is loaded again.

**Test.** `PostgresSinkIT.aUsersCommentOnATableStopsNothingAndStays`, and the two tests after it.

**Cost.** None.
