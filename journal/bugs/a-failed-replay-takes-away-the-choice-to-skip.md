# A failed replay takes away the choice to skip

**Found by** an independent trial of sources.

**How it showed.** After a replay of expired messages, only a reload was left.

**Cause.** The old position was committed before it was tried.

**Fix.** The first batch's commit ends the pause.

**Test.** `SourceRewindTest.aFailedReplayLeavesTheChoiceToSkip`.

**Cost.** None.
