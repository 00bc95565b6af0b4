# Files of one time were divided among batches

**Found by** reading [the check of equal times](files-of-one-tick-were-taken-by-name.md).

**How it showed.** `part-9` undid `part-10` of the same second, without a stop, if a changed file lay between them, or if a listing of 100,000 new files ended there.

**Cause.** Tied files are compared only within a batch, and both ended one early.

**Fix.** A batch that must end at a file leaves out the others of that time, and so does a full listing. A listing whose files all have one time holds them all.

**Test.** `FolderOrderTest.norDoesOneThatAChangedFileEnds`, and `LongFolderIT`.

**Cost.** Files of one time must fit [one batch](one-batch-of-too-many-files-fills-the-heap.md), unless the source has `sorted_names`.
