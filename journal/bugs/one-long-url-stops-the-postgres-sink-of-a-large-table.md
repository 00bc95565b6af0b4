# One long URL stopped the PostgreSQL sink of a large table

**Found by** an independent trial of the sinks.

**How it showed.** Each try timed out, and locked readers out meanwhile.

**Cause.** The timeout allowed only for the changed rows, while the whole table was indexed.

**Fix.** It allows for the live table's size too, and the indexes are built before the primary key is dropped.

**Test.** `qa/defects/sinks/one-long-url-stops-the-postgres-sink-of-a-large-table.py`, since it takes a real timeout.

**Cost.** None.
