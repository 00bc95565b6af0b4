# Only the sink writes its tables

**Problem.** PostgreSQL's sink guessed at restores from the rows' `xmin`, and missed edits, and a restore during a commit. A user's column lost its values with each deleted row. Instants were cut silently. In a bucket that hides unfinished uploads, a frozen Iceberg writer could show an older snapshot.

**Options.** A finer probe still races with the commit. `REVOKE` binds no superuser. A statement trigger binds all, and its state shows whether it was disabled.

**Decision.** The trigger. Foreign columns and cut values stop the sink. A bucket needs a catalog, since a conditional put cannot tell a new number from one that a restore has freed.

**A first version had only a statement trigger.** A statement on a parent that a user gives the table fires none of the child's, so a trigger for rows joined it. Its `WHEN` clause spares the sink the call.

**[Rewrites](postgres-rewrites.md) went too.** They kept open snapshots right while a column changed its type or place, by `COPY FREEZE` and a wait for older transactions, and still had open cases with subscribers and children. Dropping and adding the column would show nulls to those snapshots, and a swapped table no rows. So a new column comes last, another type stops the sink until the user retypes or drops the table, and children are refused. That removed about 400 lines.
