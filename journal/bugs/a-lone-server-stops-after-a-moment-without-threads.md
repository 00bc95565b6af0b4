# A lone server published no more after a moment without threads

**Found by** an independent trial of the limits.

**How it showed.** It accepted batches and said that it was ready, but its scheduler's thread had ended.

**Cause.** An `Error` during the handling of a failure ended `Scheduler.lead`, and a lone server ignores a resignation.

**Fix.** The scheduler reports the error as a failed run, which `status --check` shows, and goes on. The same mistake was in the workers' listener, the placement's timer, an ingest process's reports and the servers' list of those. A task that gets no thread is retried.

**Test.** `SchedulerTest.leaderOutlivesAnErrorWhileItHandlesAFailure`.
