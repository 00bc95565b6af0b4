# A copy that shared `logs/` broke its original

**Found by** an independent trial of [the fix for a copy on another volume](a-copy-on-another-volume-deletes-its-originals-input.md).

**How it showed.** `logs/` was a link, and the store and its copy were the roots of two volumes. The copy committed to the original's logs, with files that only it had.

**Cause.** A copy was told by the mark in `logs/`, which was the original's own.

**Fix.** If `logs/` is a link, a changed link alone makes a store a copy.

**Test.** `PlainCopyTest.aCopyThatSharesItsLogsIsKnownByItsLink`.

**Cost.** Such a store needs `touch take-over-links` after one of its links is made anew.
