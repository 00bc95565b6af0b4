# An ordered input dropped Debezium's changes

**Found by** an independent trial of the connectors.

**How it showed.** A row that was deleted at version 3 and inserted again at version 1 was missing.

**Cause.** A deleted key keeps its order value.

**Fix.** The source refuses an input with `orderedBy`, as a table's source does.

**Test.** `KafkaSourceIT.aTablesEventsFillNoOrderedInput`.
