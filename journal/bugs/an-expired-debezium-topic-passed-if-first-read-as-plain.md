# An expired Debezium topic passed if it was first read as plain records

**Found by** an independent trial of where fixes meet.

**How it showed.** A source without `format=debezium` got a position in a wholly expired topic. Added again with the format, as its message advised, it took part of the table.

**Cause.** The topic's start was checked only without a position.

**Fix.** A position says `lacks_start` until a Debezium source has had the operator's word on that.

**Test.** `KafkaSourceIT.aTablesTopicWithoutItsStartStopsAlsoIfItWasFirstReadAsPlain`.

**Cost.** None.
