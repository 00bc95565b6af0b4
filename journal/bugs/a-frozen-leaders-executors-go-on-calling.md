# A frozen leader's executors went on calling beside the new leader's run

**Found by** an independent trial of the resident workers.

**How it showed.** The service saw twice the concurrency, for the same values.

**Cause.** A new leader with only small work ends no application, and Spark's lease never lapsed.

**Fix.** On Spark a call begins only within 5 s of the driver's last confirmation. Calls pause and the task does not fail, since a build's task may hold hours of answers.

**Test.** `qa/defects/cluster/a-frozen-leaders-executors-go-on-calling.py`.

**Cost.** One question to the driver every 5 s from each calling task.
