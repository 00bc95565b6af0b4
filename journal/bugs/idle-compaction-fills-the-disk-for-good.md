# Compaction between runs filled the disk for good

**Found by** an independent trial of the local disk.

**How it showed.** A compaction ran out of room and left its files. No batch fitted, so no run came to delete them.

**Cause.** The draft was closed only by the next run.

**Fix.** A compaction that fails, other than on damage, closes its draft at once. That was not enough, since a smaller one then fitted and left no room either. So on a local disk it may use only half of the free room. [A later fix](a-killed-servers-compaction-keeps-its-files.md) frees those of a killed server.

**Test.** `BackgroundCompactionTest.aCompactionThatMeetsAFullDiskDeletesWhatItWrote` and `compactionLeavesHalfOfTheFreeRoomForBatches`.

**Cost.** Its finished rounds are lost too.
