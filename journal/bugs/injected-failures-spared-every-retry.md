# Injected failures spared every retry

**Found by** an independent review of the design.

**How it showed.** With `spark.deltaforge.faults.fail=1`, a run on resident workers still published. So the trials with "1% of all attempts failing" could never use up a task's tries.

**Cause.** A worker skipped the injection for retries, because a task had only three tries. With real failures at 1%, three tries end one run in 250 that has 4,000 tasks.

**Fix.** A task has ten tries, as on Spark, and failures strike every attempt.

**Test.** `WorkerWorkflowTest.injectedFailuresStrikeRetriesToo` and `aTaskMayFailNineTimes`.

**Cost.** A task that can never succeed is tried seven more times before its run fails.
