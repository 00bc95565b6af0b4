# A slow clock let an older line replace a newer record

**Found by** an independent trial of the fixes to rows, scratch folders, CSV and clocks.

**How it showed.** A process that was three days behind accepted a line, which replaced a newer record from before `orderedBy`.

**Cause.** A run ignores a record's time if it is over a day ahead of the line's batch. [The second clock](a-slow-clock-refuses-a-sound-batch-for-good.md) let the line in, but the slow one still dated the batch.

**Fix.** Such a batch takes the storage's time if that is over an hour ahead. So do a replay and a snapshot's guard. To record only the limit that the parser used would have missed a line that is old by both clocks.

**Test.** `SlowClockTest.aRecordFromBeforeTheOrderStillBeatsAnOlderLine`.

**Cost.** Three calls of the storage for each batch that is ordered by a field of its records, unless its values are numbers. A storage whose clock is fast dates such batches ahead.
