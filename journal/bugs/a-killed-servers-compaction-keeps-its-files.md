# A killed server's compaction kept its files

**Found by** the author of [the fix for a full disk](idle-compaction-fills-the-disk-for-good.md).

**How it showed.** What a compaction between runs had written stayed until the next version, also on a full disk.

**Cause.** Its draft did not allow anybody to abandon it.

**Fix.** A compaction with a budget of 16 MiB or more allows that, as a large run does. So a run on a full disk frees its files, and any clean-up does after a day.

**Test.** `BackgroundCompactionTest.anotherProcessCanFreeALargeCompactionThatNoRunCommits`.

**Cost.** The run after such a compaction makes two more calls to the storage, and starts again if its draft was taken for dead; not measured.
