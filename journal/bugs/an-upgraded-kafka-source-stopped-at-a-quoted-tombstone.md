# An upgraded Kafka source stopped at a quoted tombstone

**Found by** an independent trial of the upgrade.

**How it showed.** Keys were JSON strings, and the first message after the upgrade was a tombstone.

**Cause.** 0.3.0 kept no mark of what the quotes mean.

**Fix.** Without that mark, the source learns it from the messages that it had taken. It stops only if those that remain do not tell.

**Test.** `KafkaSourceIT.anUpgradedSourceLearnsWhatQuotesMeanFromMessagesThatItHadTaken`.

**Cost.** Such a source reads its topic once more, or at each try while it stays stopped.
