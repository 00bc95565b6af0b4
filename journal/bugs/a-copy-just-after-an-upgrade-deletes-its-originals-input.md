# A copy from between an upgrade and its first run deleted its original's input

**Found by** an independent trial of the fixes for copies.

**How it showed.** A store at the root of a volume, with `input/` as a link, was copied to the root of another volume before the upgraded release's first run. The copy's clean-up deleted the original's records.

**Cause.** Both roots have one inode, and logs get their mark only with a run. Logs without a mark passed for the original's.

**Fix.** A link that has changed passes only if the logs have a mark, and it is their own.

**Test.** `PlainCopyTest.aCopyFromBeforeTheFirstRunDoesNotTakeALinkedFolder`, and the script of this name.

**Cost.** A link that is made anew between this release's first change and its first run needs `take-over-links`.
