# A recrawl with few changes waited for Spark to start

**Found by** an independent review of the design.

**How it showed.** Ten changes in 150 MB ran on the pair, and yet an application started. On 500 machines, ticks of 8 and 48 times the size waited 6 to 7 s for 490 executors that ran no task.

**Cause.** The number of shards said where work went. So a run asked for that number with all its pending bytes, before it had compared any, and above the pairs' limit only a running application could answer.

**Fix.** [The place is explicit](../where-runs-go.md). Spark is asked for shards only once work has been placed there.

**Test.** `ParallelismTest.aRecrawlThatChangesLittleStaysOnThePreferredWorkers`, `ClusterRunnerTest`, and the script of this name in `qa/defects/cluster`.
