# A salvage's replay undid a later batch, or named a removed source

**Found by** an independent trial of the fixes to salvage, and for the second a reading of the code.

**How it showed.** A folder's source had lost one batch, and the salvage had its next. That one's file was deleted, so the replay stopped, and `--confirm missing` left the earlier values. If the source had been removed since, the replay's step failed.

**Cause.** The steps sent all salvaged batches first, and relied on the replay to take the later files again.

**Fix.** The batches after the source's last lost one now follow the replay. That replay takes no new file, which they would undo; the next read does. A removed source gets a task in place of the replay, which would take more than the old store ever did.

A file that is gone is still left out if a lost batch follows it, and the operator must confirm that. To send its batch last would undo the lost one's values.

**Test.** `SalvageStepsTest.aLostBatchUndoesNoLaterOneWhoseFileIsGone`, and `aSourceThatWasRemovedIsNotReplayedUnasked`.
