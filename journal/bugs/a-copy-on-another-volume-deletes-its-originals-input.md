# A copy at the root of another volume deleted its original's input

**Found by** an independent trial of [the fix for a renamed original](a-plain-copy-deletes-the-input-of-a-renamed-original.md).

**How it showed.** A store with a linked `input/` and its `cp -a` copy were the roots of two volumes. The copy was not refused, and its clean-up deleted the original's records.

**Cause.** The mark had only the directory's inode, which is the same for the roots of all volumes.

**Fix.** It also has the time at which the link last changed. A store is a copy if that differs and its logs seem copied too. A block-level clone keeps all of these, and needed [a fix of its own](a-cloned-volume-deletes-its-originals-input.md).

**Test.** `PlainCopyTest.aCopyIsNotKnownByItsDirectorysInodeAlone`.

**Cost.** A store with a linked folder needs `touch take-over-links` after `chown -R` as well.
