# Python's `submit` takes a table's dead files

**Found by** an independent trial of reading and the clients.

**How it showed.** A loop over a Delta table's files brought back a deleted row.

**Cause.** Only the sender can see the log, and only Java looked.

**Fix.** Python has the same check, and `ignore_table_log`.

**Test.** `ClientCases.aFileOfATableWithALogIsRefusedAlsoBehindALink`.

**Cost.** The rule is written in two languages.
