# A replay dropped the first content of a reused name

**Found by** an independent trial of the fixes to sources.

**How it showed.** After `--replay-changed`, a replay brought back only the second content, and named nothing as missing.

**Cause.** A path had one mark, so the second file erased the record of the first.

**Fix.** The earlier mark moves to a key of its own. A replay or reload takes that content from a copy, or names it. It also asks if a file has new bytes while a copy has the old ones, since those may be new data.

**Test.** `FolderRewindTest.bothContentsOfAReusedNameAreReplayed` and `newBytesUnderTheNameOfAnArchivedFileAreNotTakenForItsCorrection`.

**Cost.** A reload after an overwritten file needs `--reload-remaining` once.
