# Files of one tick of the clock were taken by name

**Found by** the author of [the fix for whole seconds](a-buckets-files-of-one-second-are-taken-by-name.md).

**How it showed.** `part-9` undid `part-10`, which had the same time to the nanosecond. Linux stamps files by a clock that ticks every few milliseconds: seven files from one line of a shell all had one time.

**Cause.** Only ties in whole seconds were checked.

**Fix.** `TiedFiles` checks every tie. A file that shares its time with none is no longer checked against itself. The times of change and of birth come from the same clock, and inodes are used again, so neither gives the order.

**Test.** `FolderOrderTest.filesOfOneTickOfTheClockAreNotTakenByName`.

**Cost.** A program that writes two files with different records of one key within a tick needs `sorted_names=true`, or an ordered input whose values differ.
