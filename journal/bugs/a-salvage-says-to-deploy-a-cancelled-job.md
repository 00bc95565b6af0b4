# A salvage said to deploy a cancelled job

**Found by** an independent trial of the fixes to salvage.

**How it showed.** Since the backup, one job had gone live and a preview had been cancelled. The steps said to repeat only the preview, and without `--hold`. And where the live job had dropped a required field, the step that submits the records was refused.

**Cause.** The step was the text that says why a restore cannot catch up, which names only the newest deployment. No run was to come between the steps, so the backup's job still judged each line.

**Fix.** `DeploymentCatchUp.steps` names the live job, with `--wait`, and then one that waits, with its `--hold`. A failed or cancelled one is never repeated.

**Test.** `SalvageStepsTest.theLiveJobComesFirstAndACancelledOneNever`, `recordsWithoutADroppedFieldAreAccepted`, and the two between them.

**Cost.** The new job is built over the backup's records, and publishes them, before the salvaged ones come.
