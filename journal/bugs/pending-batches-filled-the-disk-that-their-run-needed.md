# Pending batches filled the disk that their run needed

**Found by** an independent trial of the limits, by reading. We then showed it on a disk of 200 MB.

**How it showed.** 149 uploads were confirmed, until the disk was full. Every run then failed for lack of room, and `clean` had nothing to free.

**Cause.** The backlog counted batches and parts, but no bytes.

**Fix.** An entry of the batch log counts its `bytes`. An upload gets 429 while the pending bytes exceed half of the free room. A batch with none before it always passes, and so does a correction. The room is asked for only after batches have taken a 64th of it, or before a refusal. The same load now goes on in shrinking steps, each of which is published.

**Test.** `BacklogTest.pendingBatchesLeaveTheRoomThatTheirRunNeeds`.

**Cost.** On a tight disk, uploads wait for the run under way. A run that writes over twice its batches' bytes, or one batch that is too large, can still need more room than there is. A bucket has no such limit.
