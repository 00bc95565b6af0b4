# One worker without a route to a costly map's service stopped all versions

**Found by** an independent trial of the resident workers.

**How it showed.** Every run gave the same values to that worker, and failed.

**Cause.** Failed calls come back inside a result, so that paid answers are kept. That result won, and earned its worker standing.

**Fix.** Such a result counts only if it saves answers, or three workers have failed. If another worker succeeds, the failed ones get no calls for ten minutes. On Spark such tasks prefer no host, so a run that fails there gets further each time.

**Test.** `WorkerWorkflowTest.callsThatFailGoToOtherWorkersUnlessAnswersWouldBeLost`.

**Cost.** A service that is down gets three times the failing calls. A route that breaks in mid-task still fails that one run.
