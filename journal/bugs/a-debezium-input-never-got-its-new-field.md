# A Debezium input never got its new field

**Found by** an independent trial of the promises.

**How it showed.** A deployment declared a column that the table had always had. Each row that had not changed since had null there, and the status was healthy.

**Cause.** Only [chained](a-chained-input-never-gets-its-new-field.md) and lake sources asked whether their input had gained a field.

**Fix.** A mark has the fields that all taken events have filled, and the source stops once a deployed job has another. A column that is new in the table passes if no event has had it and `absent` names it. A reload that skips messages asks for consent, since their rows came from a snapshot, which must be sent again. Our first fix took any such `skip` for a fresh snapshot, as a second trial showed. The source does not reload by itself, since a topic may lack its start. We first stopped only once that job was live, so that a preview would hold up nothing. But then the cutover published the nulls before anybody was told.

**Test.** `KafkaSourceIT.aFieldThatATablesEarlierEventsDidNotFillStopsTheSource`.

**Cost.** A new field needs a reload or a snapshot, also in a preview. [The cutover waits for that](a-cutover-published-a-debezium-inputs-unfilled-field.md).
