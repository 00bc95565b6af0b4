# A snapshot larger than the heap starved beside refetches

**Found by** the author of [the earlier fix](a-snapshot-starves-beside-refetches.md), by reading.

**How it showed.** In a test with little memory, a refetch of an unchanged key voided the verdict on a snapshot.

**Cause.** The guard remembered only as many fingerprints as fit a sixteenth of the heap.

**Fix.** `SpooledHashes` sorts them, and puts what does not fit into a temporary file.

**Test.** `NewerRecordsTest.soDoesARefetchOfAnyOfMoreKeysThanTheHeapHolds`.

**Cost.** Up to 16 bytes a key of the temporary folder, and more while they are sorted. Each late line reads 16 KB.
