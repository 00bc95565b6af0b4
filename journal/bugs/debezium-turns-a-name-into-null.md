# Debezium turns a column of the type `name` into null

**Found by** an independent trial of the fixes to the Kafka source.

**How it showed.** Under all the required settings, an inserted row had null for such a column. The snapshot's rows were right.

**Cause.** Debezium 3.7.1's decoder of changes does not know that type, and sends null for an unknown one unless `include.unknown.datatypes=true`.

**Fix.** A PostgreSQL connector must have that setting, under which the value arrives. We had first given up, since the event has the bytes of a true null. `column.propagate.source.type` would show the type, but only to refuse it, and only with schemas.

**Cost.** Columns of unknown types join the events. If one lies before a declared column, the source asks once for `altered`.

**Test.** `qa/defects/sources/debezium-turns-a-column-of-the-type-name-into-null.py`, and `RequiredSettingsTest`.
