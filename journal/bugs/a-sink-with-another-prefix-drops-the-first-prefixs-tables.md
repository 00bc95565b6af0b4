# A sink with another prefix dropped the first prefix's tables

**Found by** an independent trial of earlier leads.

**How it showed.** A restored copy's sink with `prefix=drill_` dropped the live tables.

**Cause.** A table's mark named the owner, but not the checkpoint.

**Fix.** A sink drops a table of another name only if its own checkpoint has stamped or listed it. See [the design](../proofs-in-targets.md).

**Test.** `SinkContract.aSinkWithAnotherPrefixLeavesTheEarlierTablesAlone`.
