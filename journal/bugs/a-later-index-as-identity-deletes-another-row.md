# An index that later became the identity deleted another row

**Found by** an independent trial of the known limits.

**How it showed.** A delete removed row 0, and a change of the key doubled its row.

**Cause.** Debezium fills a key that it lacks with 0. An update without an old row passed unless it had a null.

**Fix.** An update or delete without an old row stops the source. So does a delete whose old row is not its key's last, or whose key looks like a filler and has never had a row.

**Test.** `RowHistoryTest.aDeleteOfAKeyThatDebeziumHasMadeUpStops`, and `MessageConverterTest.anUpdateOrADeleteNeedsItsOldRow`.
