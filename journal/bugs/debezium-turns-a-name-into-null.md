# Debezium turns a column of the type `name` into null

**Found by** an independent trial of the fixes to the Kafka source.

**How it showed.** Under all the required settings, an inserted row had null for such a column. The snapshot's rows were right.

**Cause.** Debezium 3.7.1 sends null for that type in every change, without a warning.

**Fix.** None. The event has the bytes of a true null in a `text`, and its schema calls both a string. An update of a row from the snapshot does stop the source.

**Test.** `qa/defects/sources/debezium-turns-a-column-of-the-type-name-into-null.py`, which is expected to fail.
