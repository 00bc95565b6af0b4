# Only the sink writes its tables

**Problem.** PostgreSQL's sink guessed at restores from the rows' `xmin`, and missed edits, and a restore during a commit. A user's column lost its values with each deleted row. Instants were cut silently. In a bucket that hides unfinished uploads, a frozen Iceberg writer could show an older snapshot.

**Options.** A finer probe still races with the commit. `REVOKE` binds no superuser. A statement trigger binds all, and its state shows whether it was disabled.

**Decision.** The trigger. Foreign columns and cut values stop the sink. A bucket needs a catalog, since a conditional put cannot tell a new number from one that a restore has freed.
[Rewrites](postgres-rewrites.md) stay, since open snapshots would otherwise see nulls or no rows.

**Left open.** A statement on a parent that a user gives the table fires no trigger of the child.
