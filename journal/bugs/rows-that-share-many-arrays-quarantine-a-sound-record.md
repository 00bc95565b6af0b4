# Rows that shared many arrays had a sound record quarantined

**Found by** an independent trial of the fixes for shared arrays.

**How it showed.** 200,000 rows pointed to one list of 200 blocks of 64 KB, and went to two steps. The record used up its time.

**Cause.** `SharedArrays` had one slot for each hash. Arrays that collided evicted each other, and were copied for every row.

**Fix.** A value may take any of 16 slots, and evicts the one that is longest out of use.

**Test.** `SharedArraysTest`, and the script of this name.

**Cost.** Up to 16 looks for each list or array of a row, once a step has seen a large one. Not measured.
