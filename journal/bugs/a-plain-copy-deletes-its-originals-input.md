# A plain copy deleted its original's kept input

**Found by** an independent trial of the operator's tools.

**How it showed.** `input/` was a link, and the store was copied with `cp -a`. One run on the copy deleted the original's newer records.

**Cause.** Nothing said which store owns the folder behind a link.

**Fix.** At its first change, a process marks each linked top folder with the store's path (`Ownership`). Another store refuses to change anything while the marked one still links there; a store that was moved takes the mark over. [A later fix](a-plain-copy-deletes-the-input-of-a-renamed-original.md) added the inode. Without extended attributes `state/` gets no mark.

**Test.** `PlainCopyTest.aCopyThatSharesALinkedFolderChangesNothingUntilItsOriginalIsGone`.

**Cost.** A few calls once in each process; not measured.
