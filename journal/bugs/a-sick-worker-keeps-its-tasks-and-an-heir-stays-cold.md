# A sick worker kept its tasks, and an heir stayed cold

**Found by** tests that an independent review had found looser than in 0.3.1, once they were as strict again. Both faults came with [the pairs](../worker-pairs.md).

**How it showed.** On a worker with a full disk, each task of every stage failed twice before its partner got it, so one more failure would have ended the run. A worker that replaced another fetched no file until the next run was over.

**Cause.** Only lateness counted towards probation. And workers were told their files only after a run.

**Fix.** A worker goes on probation if a task that failed there succeeds elsewhere. The leader repeats the lists of files when the owners that it has heard change.

**Test.** `WorkerWorkflowTest.aWorkerWhoseTasksFailCausesNoMoreRetries`, and in `ExecutorWorkersIT`, `aWorkerWhoseTasksKeepFailingGetsNoMore` and `anHeirWithAnEmptyDiskFetchesItsFilesBeforeAnyRunAsksForThem`.

**Cost.** After a passing fault, a partner runs two tasks a stage for about one run.
