# A frozen leader committed a reload that was refused

**Found by** an independent trial of clients' records under faults.

**How it showed.** The leader froze before a reload's commit, and the next one refused the reload. The first woke, and put old values over a later batch.

**Cause.** The refusal went to the registry, but the commit's only condition was the source's position.

**Fix.** [The source's fence](../late-copies.md#late-commits-of-sources) is raised before a choice is answered.

**Test.** `SourceRaceTest.aFrozenLeaderCommitsNoReloadThatWasRefused`.

**Cost.** Two more entries in the batch log for a sync with a flag.
