# A plain copy deleted the input of a renamed original

**Found by** an independent trial of the fixes to the operator's tools.

**How it showed.** `input/` was a link that a store and its `cp -a` copy shared. The original was renamed, and one run on the copy deleted its newer records.

**Cause.** [The mark](a-plain-copy-deletes-its-originals-input.md) knew the owner by its path, and took a missing path for a store that was given up.

**Fix.** The mark has the inode of the store's directory too, which a rename keeps and a copy does not. A store with another inode changes nothing until the operator makes the file `take-over-links` in it. A folder without such a mark is not claimed through a link whose times show that it was copied; `cp -R`, which keeps no times, escapes that until the original has written once under this release.

**Test.** `PlainCopyTest.aCopyTakesALinkedFolderFromARenamedOriginalOnlyOnRequest` and `aCopyDoesNotTakeALinkedFolderThatHasNoMarkYet`.

**Cost.** A move to another disk is a copy and a delete, and nothing shows whether the delete happened. So a store with a linked folder needs that one `touch` after such a move, as does an unmarked one whose link was given to another owner. The error says so. Stores without links are not affected.
