# A snapshot starved beside refetches

**Found by** an independent trial of the known limits.

**How it showed.** A sound snapshot of 600,000 ordered keys got no answer in 100 s, beside 30 unchanged refetches a second.

**Cause.** Each newer line voided the verdict, and more came during each new sort.

**Fix.** The guard remembers the fingerprints that the snapshot gives. A line with one of them leaves the verdict as it is, and so does a revisit of a page that the snapshot repeats.

**Test.** `NewerRecordsTest.aRefetchOfWhatTheSnapshotHasLeavesItsVerdict`.

**Cost.** 16 bytes a key, up to a sixteenth of the heap. Further keys [came later](a-snapshot-larger-than-the-heap-starved-beside-refetches.md).
