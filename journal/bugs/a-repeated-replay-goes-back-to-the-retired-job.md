# A repeated replay goes back to the retired job

**Found by** an independent trial of the operator's tools.

**How it showed.** The old store cut over between two replays, and its successor went on with the retired job.

**Cause.** Only the existence and the cancellation of a deployment were compared.

**Fix.** Its cutover and its failure are compared too, and copied. If the schemas differ, the restore asks for another place.

**Test.** `ReplayDecisionsTest.aRepeatedReplayBringsACutover`.

**Cost.** The launcher's servers also wait for a missing cutover.
