# A backup beside a repair showed its original's later rows

**Found by** an independent trial of [the mending of older versions](a-damaged-derived-file-leaves-kept-versions-unreadable.md), which brought it.

**How it showed.** A backup whose logs ended at version 2 also copied the mended tables of version 4. After the restore, a reader of version 2 that missed a file got those rows.

**Cause.** Nothing but its folder's number tied a mended copy to a version.

**Fix.** A copy counts only if this store has that version, with the same digests.

**Test.** `KeptVersionsTest.mendedTablesOfAnotherHistoryAreIgnored`, and the script of this name.

**Cost.** None.
