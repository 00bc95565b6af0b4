# A user's primary key gave PostgreSQL stale rows

**Found by** an independent trial of the sinks.

**How it showed.** With a serial primary key, keys with a NULL were neither updated nor deleted.

**Cause.** Any primary key made the sink match with `=`.

**Fix.** The key's types decide that, and the sink drops only a primary key on its own columns.

**Test.** `PostgresSinkIT.aUsersPrimaryKeyAndRepeatedRowsLeaveNothingStale`.
