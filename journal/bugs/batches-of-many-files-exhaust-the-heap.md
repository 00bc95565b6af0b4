# Batches of many files exhausted the heap

**Found by** an independent trial of sending data.

**How it showed.** A server of 128 MB confirmed 800 batches of 250 files, a thirtieth of its backlog's limit. Every run then ran out of heap.

**Cause.** The backlog, a run and `PendingReader` counted batches, but the heap goes by their parts.

**Fix.** An entry of the batch log counts its `further_parts`. The backlog holds as many parts as the heap has room for batches, and a run takes half of that. A correction passes this limit, which one batch may exceed by far. Entries of earlier releases have no count, so only the limit on a run applies to them.

**Test.** `BacklogTest.theFilesOfBatchesCountTowardTheBacklogAndTheSizeOfARun`, and `qa/defects/memory/batches-of-many-files-exhaust-the-heap-far-below-the-backlogs-limit.py`.

**Cost.** That server answers 429 after about 100 such batches, until a run has published some.
