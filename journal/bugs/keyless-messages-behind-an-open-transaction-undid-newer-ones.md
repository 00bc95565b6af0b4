# Keyless messages behind an open transaction undid newer ones

**Found by** an independent trial of the Kafka fixes.

**How it showed.** A record's old value, sent without a Kafka key, lay behind an open transaction. Its new value was taken from another partition, and the old one replaced it later.

**Cause.** `HeldKeys` ignored messages without a key.

**Fix.** Such a message may be of any record: it holds up all newer messages, and waits for all older ones. Kafka keys that are not the record's still have the hole, since only the values tell which record is meant.

**Test.** `qa/defects/keyless-messages-behind-an-open-transaction-undo-newer-ones.py`.

**Cost.** An open transaction holds up all of a keyless topic. While its transactions overlap without a pause, a timestamp in the future stalls it until that time, and the status names the message.
