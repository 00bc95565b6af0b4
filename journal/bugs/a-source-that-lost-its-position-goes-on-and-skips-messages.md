# A source that lost its position goes on and skips messages

**Found by** an independent trial of sources.

**How it showed.** Once a restored broker's partition had grown, the source went on, and missed five messages.

**Cause.** The loss was proven anew at each try, and the epoch was used again.

**Fix.** The position saves the loss. For a loss that no look saw, it has a hash of each partition's last message.

**Test.** `KafkaSourceIT.aBrokerFromABackupStopsTheSourceHoweverFarItHasGrown`.

**Cost.** Seven characters for each partition, and a fetch from each after a gap of 3 s.
