# Damage in a dropped input stopped each full run on request

**Found by** an independent trial of the dictionary's renewal.

**How it showed.** `run --mode full` failed on a body that no job needs, and that no batch can replace.

**Cause.** The renewal reads all bodies of every input, and its failure was the run's.

**Fix.** It skips a damaged set with a warning. Damage to the run's own files still stops the run.

**Test.** `BlobsTest.damageInADroppedInputDoesNotStopAFullRunOnRequest`.

**Cost.** That set's dictionary keeps its pieces of deleted records.
