# One lost executor failed a sound deployment for good

**Found by** an independent trial of the core.

**How it showed.** A map emitted each page's words from a `Set.copyOf`. After one executor was killed, the deployment was `failed` with `AUDIT_FAILED`.

**Cause.** The order of that set differs between JVMs, and with it how rows are combined and routed. So the repeated task sent other blocks than the attempt whose digests count. The audit rightly refused, but that blames the job.

**Fix.** The workflow knows whether two attempts of a task reported different digests. A refusal is then a lost block: the run starts again, at most twice, and after that fails as `UNAVAILABLE`, which a server and a deployment retry.

**Test.** `DamageTest.aRunStartsAgainIfARepeatedTaskSentOtherBlocks` and `SparkRunnerTest.aWorkflowNoticesThatLostOutputWasMadeDifferently`.

**Cost.** Such a job pays for a whole run, where another pays for a task. The attempts were not made equal, so it needs one run in which no output of such a task is lost.
