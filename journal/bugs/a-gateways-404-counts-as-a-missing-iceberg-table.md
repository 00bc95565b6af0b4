# A gateway's 404 counted as a missing Iceberg table

**Found by** an independent trial of the connectors.

**How it showed.** After one such answer, a table lacked a version's tag for good, or a dropped table kept its rows.

**Cause.** Iceberg's client takes any 404 for a missing table.

**Fix.** A read believes a 404 only if it comes with a catalog's error document. A listing would prove it too, but needs further rights.

**Test.** `qa/defects/sinks/a-catalogs-brief-404-leaves-an-iceberg-table-without-a-version.py`.

**Cost.** None.
