# A corrected file that came back undid newer files

**Found by** an independent trial of the fixes to sources.

**How it showed.** The source did not stop if the newer file had the same time, or a file with an old time was taken meanwhile.

**Cause.** Whether a file had missed its turn was inferred from the time of the last file taken.

**Fix.** The batch that passes a waiting file marks it as late.

**Test.** `FolderRewindTest.aFileThatMissedItsTurnStaysLate`.

**Cost.** Each batch reads the marks of the files that have waited.
