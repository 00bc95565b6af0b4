# A late `sink sync` took the target back from a restored store

**Found by** an independent trial of clients' records under faults.

**How it showed.** A copy of a plain sync waited at a frozen follower of the old store. When that woke, the index had the old rows, and the new store's sink paused.

**Cause.** A plain sync counted as harmless, but it ended a pause and took a target over.

**Fix.** Without a revision it does neither, and gets 409. The client then sends the revision, and the sync is an order that is carried out once.

**Test.** The story `SINK_TAKEOVER` of `LateCopiesTest`.

**Cost.** A takeover takes two more requests, and curl needs the header.
