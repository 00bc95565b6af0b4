# A skipped batch over several inputs stops the restored store

**Found by** an independent trial of the operator's tools.

**How it showed.** Every run failed on the input ''.

**Cause.** The placeholder had no input.

**Fix.** It gets the first one. Runs pass over those that 0.3.0 made.

**Test.** `ReplayDecisionsTest.aSkippedBatchOverSeveralInputsStopsNoRun`.
