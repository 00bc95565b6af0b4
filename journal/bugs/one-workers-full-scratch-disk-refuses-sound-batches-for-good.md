# One worker's full scratch disk refuses sound batches for good

**Found by** an independent trial of sending data.

**How it showed.** An ingest process had no room to load the job. Its uploads got 400, and healthy servers then refused them too.

**Cause.** `Attempt` kept every failure with a caller's code as a refusal. A wrong setting of the process, or a failed read of a local file, did the same.

**Fix.** Only a `BatchRefusedException` is a refusal, and the other failures are `UNAVAILABLE`. See [verdicts](../verdicts.md).

**Test.** `MachineFaultsTest.aWrongSettingOfTheProcessRefusesNothing` and `aFileThatCannotBeOpenedHasNoBadLine`.
