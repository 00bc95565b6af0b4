# A waiting deployment erased a column in the live job

**Found by** an independent trial of sources.

**How it showed.** While a deployment that dropped a field was held, the live job published null for it in each changed row.

**Cause.** The converter copied only the new job's fields.

**Fix.** It copies `Intake.fields()`, which are those that the batch keeps. Its checks use them too.

**Test.** `KafkaSourceIT.aWaitingDeploymentLeavesTheLiveJobItsColumns`.

**Cost.** One more read of the schemas for each batch.
