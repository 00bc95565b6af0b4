# An OpenSearch shard that came back empty was called up to date

**Found by** an independent trial of the connectors.

**How it showed.** After `allocate_empty_primary`, 51 of 101 rows were missing behind a successful sync.

**Cause.** The checkpoint proved each index, and not its shards.

**Fix.** An index's identity has the history UUID of each primary. It is read before a step's rows are sent, and compared at the commit.

**Test.** `OpenSearchSinkIT.aShardThatComesBackEmptyIsLoadedAgainButARestartLoadsNothing`.

**Cost.** Two more requests in a step, and the right `indices:monitor/stats`.
