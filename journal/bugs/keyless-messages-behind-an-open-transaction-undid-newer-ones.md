# Keyless messages behind an open transaction undid newer ones

**Found by** an independent trial of the Kafka fixes.

**How it showed.** A record's old value, sent without a Kafka key, lay behind an open transaction. Its new value was taken from another partition, and the old one replaced it later.

**Cause.** `HeldKeys` ignored messages without a key.

**Fix.** At first such a message held up all newer ones. Now [the record's own key decides](messages-with-other-keys-behind-an-open-transaction-undid-newer-ones.md).

**Test.** `KafkaSourceIT.aRecordWaitsForItsOlderOneWhateverTheirMessagesKeysAre`.

**Cost.** See that page.
