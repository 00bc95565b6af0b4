# A first read that changed replicas kept a deleted key

**Found by** an independent trial of the known limits.

**How it showed.** The read took a value from one broker, and the other had already removed its tombstone.

**Cause.** Only a slow read had to prove itself.

**Fix.** So must one that passes a gap after an election. If another process resumes the read, it asks for a reload. The proof compares a sum over the offsets, since another replica may also have more messages.

**Test.** `TombstoneGuardTest.aFirstReadThatMeetsANewLeaderProvesItselfOrAsks`.
