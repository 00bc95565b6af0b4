# Compaction between runs filled the disk for good

**Found by** an independent trial of the local disk.

**How it showed.** A compaction ran out of room and left its files. No batch fitted, so no run came to delete them.

**Cause.** The draft was closed only by the next run.

**Fix.** A compaction that fails, other than on damage, closes its draft at once. The files of one whose server is killed still stay until the next version.

**Test.** `BackgroundCompactionTest.aCompactionThatMeetsAFullDiskDeletesWhatItWrote`.

**Cost.** Its finished rounds are lost too.
