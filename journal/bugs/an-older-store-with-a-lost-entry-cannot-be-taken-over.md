# An older store with a lost entry could not be taken over

**Found by** an independent trial of the operator's tools.

**How it showed.** `restore --take-over --salvage` of a store of 0.4.0 could not seal it. The error said that the new store had caught up, and advised `--no-catch-up`, although it had only the backup.

**Cause.** The seal is that store's first commit, so its format is raised first, through a second view of the logs that did not read past lost entries. And the message knew only of copies.

**Fix.** That view reads as the first does. If a seal fails before a salvage, the message says so, and gives the way round.

**Test.** `ReleasedStoresTest.aStoreThatHasLostAnEntryIsSealedAllTheSame`, and `SalvageStepsTest.aStoreWithoutItsLastEntryIsSalvagedButNotSealed`.

**Cost.** None.
