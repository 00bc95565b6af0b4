# A reload published a change that was skipped

**Found by** an independent trial of the fixes to sources.

**How it showed.** `--reload` after `--skip-changed` took the refused bytes.

**Cause.** One mark stood for both the taken and the refused content.

**Fix.** Each has its own mark. The refused one stays out, and the taken one needs a copy or is named.

**Test.** `FolderRewindTest.aSkippedChangeStaysOut`.

**Cost.** Such a reload needs `--reload-remaining` once.
