# A field that waited at the upgrade still went live unfilled

**Found by** reading [the fix that holds such a field](a-cutover-published-a-debezium-inputs-unfilled-field.md), which left two leads. Tests showed both, and a third way.

**How it showed.** A deployment of 0.4.0 that adds a field to a Debezium source's input still waits at the upgrade. It went live with nulls in the older rows, and the source did not stop, if:

1. no schema version had just the live job's fields. That is so if the live job has dropped a field, and the waiting one undoes that before any batch.
2. the live job no longer links, and the source read first.
3. the live job no longer links, and a server's run came before its build.

**Cause.** The inherited version was lowered only to one that equals the live job's format. The source took that format from the job that parses its lines, which is the waiting one once the live one is lost. And a run of that job asked about the hold before any commit of the deployment.

**Fix.** Without an equal version, a waiting job with a new field lowers the inherited version to the last one that has only fields of the live job and of the first version. The source no longer works that out by itself: it settles the deployment, as a build does. So does a run in which the waiting job replaces a lost one.

| option | why not |
| --- | --- |
| Fall back on version 0 | A mere undo of a drop would ask for a reload, if the input had ever gained a field |
| Take the first version with all of the live job's fields | It may have a superseded job's field, which nothing has filled |

**Test.** In `KafkaSourceIT`, `onlyANewFieldWaitsForTheReloadIfNoSchemaIsJustTheLiveJobs` and `aWaitingFieldWaitsForTheReloadIfTheLiveJobNoLongerLinks`. They edit a new store into what 0.4.0 leaves.

**Cost.** A Debezium source reads the deployment once more for each read, until its position has a version. In the first case the stop may also name a field that was filled.
