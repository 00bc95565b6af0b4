# A reload left repeated rows in PostgreSQL

**Found by** an independent trial of the sinks.

**How it showed.** Rows that somebody had inserted twice outlasted `--reload`.

**Cause.** The merge updated each copy.

**Fix.** Unless the key is the primary key, a reload first deletes repeats, which costs a sort.

**Test.** `PostgresSinkIT.aUsersPrimaryKeyAndRepeatedRowsLeaveNothingStale`.
