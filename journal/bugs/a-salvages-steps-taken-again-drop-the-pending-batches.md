# A salvage's steps, taken again, dropped the pending batches

**Found by** an independent trial of the operator's tools.

**How it showed.** The script that took the steps was cut off, and started from the top. Every step succeeded, and a confirmed batch was gone.

**Cause.** The snapshot of the records had no id, so it counted again and undid the later batches, whose own steps were then duplicates. Most quarantines and releases had none either.

**Fix.** Every step that sends a batch has an id.

**Test.** `SalvageStepsTest.stepsThatAreTakenAgainUndoNothing`. `norDoesAReplayAmongThem` passed before too.

**Cost.** A step that is refused, as when a deployment before it was left out, needs another id, like any refused batch.
