# A topic whose snapshot had expired gave part of the table

**Found by** an independent trial of the connectors.

**How it showed.** A new source lacked every row that had not changed since the expired snapshot, and was healthy.

**Cause.** A source without a position began at any earliest offset.

**Fix.** For Debezium, each offset from 0 must be read, named by `skip`, or given up with `--reload-remaining`. A later snapshot proves nothing by itself, since it can be filtered or cut off.

**Test.** `KafkaSourceIT.aTablesTopicWithoutItsStartIsReadOnlyOnTheOperatorsWord`.

**Cost.** Such a topic takes one more command, even if a whole snapshot follows.
