# A lost entry of the batch log blocked a salvage

**Found by** an independent trial of the operator's tools, on a cluster that had lost three disks.

**How it showed.** `repair` advised `restore --salvage`, which refused with "Cannot read the logs". The entry's batch had long been published. Only `--no-catch-up` was left, and with it 112 later batches were lost.

**Cause.** Every read of the log, and so the seal too, went through all entries that are not archived.

**Fix.** A salvage reads a lost entry as one whose batches have their numbers, but no ids. The next entry says how many they are. The salvage then treats each as any batch whose files are lost: the records stand for a published one, and a step asks for a pending one in its place.

| option | why not |
| --- | --- |
| Start at the entry after the last hole | The readable pending batches before it would be lost |
| Have `repair --give-up` write such an entry for good | The store would go on without a confirmed batch, and with a gap in its ids |

**What stays.** [A repeat of a published batch](a-repeat-of-a-lost-entrys-batch-counts-again.md) counts again if no version has its id. A store whose last entry is lost is salvaged but not sealed, as that entry may have been another takeover's seal.

**Test.** `SalvageStepsTest.aSalvageGetsPastALostEntryOfTheBatchLog`, and the tests after it.

**Cost.** None outside a salvage.
