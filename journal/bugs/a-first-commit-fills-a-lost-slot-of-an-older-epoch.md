# A first commit filled a lost slot of an older epoch

**Found by** an independent trial of the documented limits.

**How it showed.** A server that had committed nothing slept while others confirmed three batches across an epoch's end. The first one's entry was lost, and the server filled its slot. Runs and `status --check` passed, and after a clean-up `verify` did too.

**Cause.** [A first commit did not look for witnesses](a-running-server-refills-a-lost-entry-despite-its-witness.md), later looks list only the newest epoch, and clean-up deleted the two witnesses.

**Fix.** Every commit looks for its witnesses. A first try, and one after a lost race, look once they have won, and so confirm nothing in a lost entry's place. A run checks the witnesses of the entries that it takes, and clean-up drops no epoch in which a slot has two.

Two ways to look before a first try failed `RollbackTest`, which bounds the steps that a new process needs beside a busy writer: inside the race, and before it.

**Test.** `LostEntryTest.aSlotThatAFirstCommitFillsAgainIsReported` and `noRunAndNoCleanUpPassesASlotOfAnOlderEpochThatWasFilledAgain`.

**Cost.** One listing for a first commit or one that has lost a race, and one for each epoch that a run takes or that is dropped.
