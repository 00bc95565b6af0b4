# A frozen leader committed a file of a removed source

**Found by** an independent trial of clients' records under faults.

**How it showed.** The leader froze with a wrong file. The operator removed the source and submitted a snapshot, which the file then overwrote.

**Cause.** The look at the registry and the folder came before the commit, and was no condition of it.

**Fix.** A removal, a sync and a new leader raise [the source's fence](../late-copies.md#late-commits-of-sources).

**Test.** `SourceRaceTest.aFrozenLeaderCommitsNoFileThatWasWithdrawn`.

**Cost.** One entry in the batch log for each of those, even if a sync finds nothing. Each batch confirms the heads of two logs once more.
