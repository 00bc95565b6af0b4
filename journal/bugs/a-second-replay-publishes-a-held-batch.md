# A second replay publishes a held batch

**Found by** an independent trial of the operator's tools.

**How it showed.** A replayed store was replayed in turn before its first run, and a held batch was published.

**Cause.** The second replay ignored the first one's precedent.

**Fix.** An open precedent counts as what its store has published.

**Test.** `ReplayDecisionsTest.aHeldBatchStaysHeldInAReplayOfAReplay`.

**Cost.** None.
