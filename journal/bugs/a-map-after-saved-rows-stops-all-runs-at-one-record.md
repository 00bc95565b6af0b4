# A map after `saved` stopped all runs at one record

**Found by** an independent trial of the core.

**How it showed.** A plain map that followed `saved` threw on one row. The run failed without naming a record, also under `--on-poison quarantine`.

**Cause.** Those maps run in a later stage, on the saved rows, which do not say from which record they came.

**Fix.** When the code of a job with saved rows fails and names no record, the map stage runs once more. Each record's saved rows then also pass the later maps, to no effect, and records are blamed by the usual evidence. That run always ends after its maps, so nothing of it is published.
To run those maps in the mapper for good was rejected. Their rows would enter each record's output hash, and a change of them could no longer be filled in from the saved rows.

**Test.** `PoisonRecordTest.aMapAfterSavedRowsNamesItsRecords` and `aReducerAfterSavedRowsNamesNoRecord`.

**Cost.** Such a job's failures take one more map stage. A map after `saved` that ends its process still names no record, and nor does a key function there.
