# A job for a newer Java makes servers refuse sound batches

**Found by** an independent trial of platforms.

**How it showed.** Until the deployment was marked as failed, uploads got 400, and then got it for ever under their ids.

**Cause.** A failed load was `BAD_USAGE`, and `Attempt` kept every such code as a refusal.

**Fix.** Only a `BatchRefusedException` is a refusal. A job that cannot be loaded is `UNAVAILABLE` to a request. See [verdicts](../verdicts.md).

**Test.** `MachineFaultsTest.aJobThatCannotBeLoadedHereRefusesNothing`.
