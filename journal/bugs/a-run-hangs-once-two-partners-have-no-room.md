# A run hung for ever once two partners had no room for its blocks

**Found by** an independent trial of the resident workers.

**How it showed.** A hot key's 200 MB met scratch disks with 100 MB. The stage stood for good, also once there was room.

**Cause.** `Blocks.receive` dropped what it could not spool, and the attempt waited without end. While two attempts were heard, no third began.

**Fix.** The spool's error fails the attempt that waits, so that other workers and then slices follow. A wait in which nothing arrives ends after a minute. A third attempt begins 30 s after the second, if half of the tasks have ended.

**Test.** `WorkerWorkflowTest.blocksWithoutRoomFailTheirTask`.
