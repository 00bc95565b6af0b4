# The disk cache filled its disk

**Found by** independent trials of the cluster and of the store's protocol.

**How it showed.** Under a stream of small versions, copies of a few KiB used up the inodes at a third of the bytes, and every run failed, also after a restart. And a cache of 24 MiB took 79 MiB, in deleted files.

**Cause.** The cache counted only bytes. And each `CacheFolder` closed only the copies that it deleted itself, though a server had two on one folder, and processes share it too.

**Fix.** A cache has at most one copy for each 64 KiB of its size and of its disk, and a copy counts as a block at least. If a copy cannot be made for lack of room, half of them go, since Java cannot ask for the free inodes.
A process has one `CacheFolder` for a folder. At each trim, and once a second, it closes the copies that have lost their name.
Truncating a copy before deleting it would free the room at once. But a process that writes on would then read zeros from pages that it has already checked.

**Test.** `CachedFilesTest`: `smallCopiesAreLimitedInNumber`, `aSmallCopyCountsAsAWholeBlock` and `anIdleProcessClosesTheCopiesThatAnotherDeletedOrReplaced`. Two scripts in `qa/defects` use real disks.

**Cost.** One `stat` a second for each open copy, of which there are 2,048 at most. A paused process holds its copies until it wakes.
