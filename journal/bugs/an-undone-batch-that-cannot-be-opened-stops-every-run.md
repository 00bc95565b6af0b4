# An undone batch that could not be opened stopped every run

**Found by** an independent trial of the check of revisits.

**How it showed.** A pending batch's file had a bad inode. After a rollback or a snapshot had undone that batch, each run still failed, until the file was deleted.

**Cause.** A run [reads the payload digests](a-page-that-no-run-took-in-hides-a-stale-revisit.md) of undone batches, even of those that have none, and passes only over damage. An I/O error was damage in a read, but not in an open.

**Fix.** A part that has no digests says so, and is not read once it is undone. We also took a failed open for damage, and [undid that](one-failed-open-hides-a-stale-revisit.md).
An undone web archive that is out of reach, for a bad inode or DataNodes that are down, still stops runs until it is back or deleted: to go on would let its stale revisits pass.

**Test.** `CapturesTest.anUndoneBatchThatHasNoneIsNotRead`, and the script of this name.

**Cost.** A part without digests has one more field in the batch log.
