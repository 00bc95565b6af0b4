# Messages with other keys behind an open transaction undid newer ones

**Found by** an independent trial of the Kafka fixes.

**How it showed.** A record's old value lay behind an open transaction. Its new value had another Kafka key, was taken from another partition, and was later replaced by the old one.

**Cause.** `HeldKeys` compared the bytes of Kafka's keys.

**Fix.** `RecordHashes` hashes the key of the line that a message becomes. A message that cannot be read may be of any record. To treat each foreign key so would have been shorter, but one open transaction would then hold up a whole topic that is keyed by host.

**Test.** `KafkaSourceIT.aRecordWaitsForItsOlderOneWhateverTheirMessagesKeysAre`.

**Cost.** Held messages, and those newer than the oldest of them, are parsed twice. Only texts, integers, decimals and UUIDs tell keys apart, so keys that differ only in another type wait for each other.
