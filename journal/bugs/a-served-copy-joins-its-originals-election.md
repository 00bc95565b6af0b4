# A served copy joined its original's election

**Found by** a review of the known limits, and shown by an independent trial of them.

**How it showed.** `POST /v1/runs` at a backup's server answered 200 from the original's leader, and the copy's batch was not published.

**Cause.** The election was named by the store's id, which a copy has too.

**Fix.** The name also depends on the store's URL, or on its path without links.

**Test.** `StoreElectionIT.aCopyHasItsOwnLeaderAndALinkDoesNot`.

**Cost.** Servers that know one store by different mount points or URLs now elect a leader each, which is safe but wasteful. See [the fix that renamed the election](an-open-zookeeper-passes-by-tokens-and-export-root.md).
