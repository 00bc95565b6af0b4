# A copy of a held salvage passed its check

**Found by** an independent trial of the salvage.

**How it showed.** A salvaged store whose first run a check held was backed up and restored. The copy's next run published the held batch unasked.

**Cause.** [The old store's sizes](small-losses-start-again-after-a-salvage.md) lie in a file of their own until a version has them, and no copy took that file.

**Fix.** A backup or a restore copies it.

**Test.** `SalvageStepsTest.aCopyOfAHeldSalvageIsHeldToo`.

**Cost.** One more call to the storage for each copy.
