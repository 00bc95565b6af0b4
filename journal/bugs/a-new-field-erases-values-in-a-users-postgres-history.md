# A new field erased values in a user's PostgreSQL history

**Found by** an independent trial of the latest repairs.

**How it showed.** A user's table kept old rows in a column of the sink table's row type. A job gained a field before others, and their values became null in all of that history. A materialized view of whole rows lost them too, and a moved column lost its security label.

**Cause.** A column moves by being dropped and added. PostgreSQL does the same to the row type and to children, and `LiveColumns.canMove` saw only what depends on single columns.

**Fix.** `DependentTables` finds children, and tables that store the row type, also inside arrays or other types. While there is one, no column moves, and a dropped or retyped field stops the sink. A labelled or inherited column stays in place too.
Counting every dependency on the row type would be simpler, but a function that returns such rows would then stop a harmless change.
Keeping a published table's columns in place, to spare its subscribers a `TRUNCATE`, was tried and undone: `aNewFieldOrKeyKeepsTheAccessRules` requires the job's order there.

**Test.** `PostgresSinkIT.aUsersTableThatSharesTheColumnsKeepsItsValues`, `aColumnKeepsItsSecurityLabelWhenAFieldComesBeforeIt` and `aNewFieldComesLastIfMovingAColumnWouldLoseSomething`.

**Cost.** With such a table, new columns come last, and its user must detach it before a field leaves the job.
