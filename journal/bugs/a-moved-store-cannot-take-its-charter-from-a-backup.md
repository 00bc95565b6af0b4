# A moved store could not take its metadata from a backup

**Found by** an independent trial of [the fix for plain copies](a-restored-plain-copy-uses-version-numbers-again.md), which caused it.

**How it showed.** A store's numbers had jumped, and its damaged `logs/charter` was replaced by an earlier copy's. Kept versions were then called skipped, or every command failed.

**Cause.** That file had become the only record of the jump.

**Fix.** If it disagrees with the newest entry, the jumps are found by bisecting the entries.

**Test.** `PlainCopyTest.metadataFromBeforeAJumpCanReplaceADamagedFile`.

**Cost.** A few more reads each time that such a store is opened.
