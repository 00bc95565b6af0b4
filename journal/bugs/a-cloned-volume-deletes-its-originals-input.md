# A cloned volume deleted its original's input

**Found by** the author of [the fix for a copy on another volume](a-copy-on-another-volume-deletes-its-originals-input.md).

**How it showed.** `input/` was a link to another disk, and the store's volume was cloned block by block. The original published again and was unmounted. Clean-up on the clone then deleted the original's newer records.

**Cause.** A clone has its original's inodes and times, which were all that the linked folder knew its store by.

**Fix.** The folder is also marked with the last entry of each log (`LogMark`). At first those were only the logs of versions and batches, and an independent attack showed that a clone then ignored a later pin (`a-clones-clean-up-deletes-its-originals-input`). Before each change, a store whose log is behind a mark refuses, until the operator makes `take-over-links`.
An entry is marked only after it is durable, so a crash can leave the mark behind but never ahead, and the next process brings it up to date.

**Test.** `PlainCopyTest.aCloneThatIsBehindItsLinkedFolderChangesNothing` and `norDoesOneThatLacksAPin`.

**Cost.** Only for stores with a linked folder: a few listings before each change, and two syncs after each commit; not measured. Such a store needs the `touch` after its disk was rolled back, too.
A clone that lacks nothing needed [a further fix](a-clone-that-goes-on-first-deletes-its-originals-input.md). Earlier builds neither renew nor heed the marks.
