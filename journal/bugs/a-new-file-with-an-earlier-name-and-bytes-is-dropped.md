# A new file with an earlier name and bytes was dropped

**Found by** an independent trial of connectors.

**How it showed.** After `on.jsonl`, `off.jsonl` and `on.jsonl` again, the value stayed off.

**Cause.** The fix for a repeated put passed equal bytes under their old name, whatever had been taken since.

**Fix.** They pass only if no other file has counted since, or if the operator skips repeats.

**Test.** `FolderOrderTest.theSameBytesUnderTheSameNameMayBeNewDataAfterAnotherFile`.

**Cost.** Touching an older file stops a source by default, as in 0.3.0.
