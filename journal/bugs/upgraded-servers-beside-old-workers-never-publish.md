# Upgraded servers beside old workers never published

**Found by** an independent trial of the operator's tools.

**How it showed.** Only the servers of a cluster were upgraded. It was called healthy, and every run failed with a `ClassNotFoundException`.

**Cause.** Nothing compared a worker's release with the server's. Another pair of releases might have computed with the old engine, unnoticed.

**Fix.** An executor tells its release, and a stage fails by name while one of another release is there. An executor does not start under an earlier driver. The launcher does not call a worker healthy that another release has started, nor a server, which a second trial found missing (`upgraded-workers-beside-old-servers-never-publish`). It does not restart it, as the servers may still be the old ones.

**Test.** `SparkRunnerTest.noStageEndsWhileAnExecutorOfAnotherReleaseIsThere` and `MachinesTest.aWorkerThatAnotherReleaseStartedIsNotHealthy`, with the test after it.

**Cost.** One worker that was left behind stops all runs until it is restarted. The executor's first message has one more field.
