# A snapshot in milliseconds replaced newer records

**Found by** reading.

**How it showed.** An input had times. An older dump with numbers, as pandas writes times, was accepted without `--reset-order`, and undid newer records.

**Cause.** Any snapshot could change the kind of the values, and the guard of newer records cannot compare two kinds.

**Fix.** Only a snapshot with `--reset-order` can.

**Test.** `OrderedInputTest.timesAndNumbersDoNotMixUntilASnapshotResetsTheOrder`.
