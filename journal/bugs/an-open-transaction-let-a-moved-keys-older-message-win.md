# An open transaction let a moved key's older message win

**Found by** an independent trial of the promises.

**How it showed.** A topic got a second partition while a transaction was open in the first. A key's new value was taken at once, and its old one replaced it when the transaction ended.

**Cause.** The merge took a partition that was held up for one that had ended.

**Fix.** `HeldKeys` reads the keys beyond each partition's end, uncommitted. The read ends before a message whose key has an older one there, in another partition, and the status names that message. Holding back all newer messages would be simpler, but under overlapping transactions one timestamp in the future would stall a sound topic.

**Test.** `KafkaSourceIT.aMovedKeysMessageWaitsForItsOlderOneBehindAnOpenTransaction`.

**Cost.** One more request for each read, and held messages are fetched twice. If their keys outgrow a 32nd of the heap, all newer messages wait.
