# An old snapshot lowered order values without `--confirm`

**Found by** an independent trial of clients' requests.

**How it showed.** A dump of day 5 had the same records as lines of day 9. Lines of day 7 then won.

**Cause.** Every snapshot reset all values, and its guard counted only records that differed.

**Fix.** An unconfirmed snapshot [keeps each key's greater value](../order-events.md).

**Test.** `OrderedInputTest.onlyAConfirmedSnapshotLowersValues`, and the model of `RandomOrdersTest`.

**Cost.** A snapshot's run reads all saved stamps, and the keys of earlier pending batches. Remembered deletes stay until a confirmed snapshot.
