# A source skips partitions named like unfinished files

**Found by** an independent trial of ordinary files.

**How it showed.** `event=mail.open/` was never taken, in silence.

**Cause.** The endings of unfinished files were applied to all folders.

**Fix.** A `name=value` folder waits only under `.tmp`, `.inprogress` and `._COPYING_`, since `day=1.tmp` is a usual way to stage one. The status names it then.

**Test.** `FolderOrderTest.aPartitionMayEndLikeAnUnfinishedFile`.

**Cost.** None.
