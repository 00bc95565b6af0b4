# Changing a PostgreSQL column under open snapshots

**Replaced** by [Only the sink writes its tables](sole-writer.md).

## The problem

A snapshot sees old rows through the newest columns. A trial found nulls in a widened column, and its indexes and grants gone. A new field also came last, unlike in 0.3.0.

## What was decided

Within the step's transaction the sink saves the rows, converted through text, and truncates the table. It alters the empty table, which keeps indexes and grants, and puts the rows back with `COPY FREEZE`. Then it merges the new version as usual.
Every snapshot sees frozen rows, and none that is open sees the merge. So all see the version that the target held. Snapshots of earlier versions must end first. No new one of those can begin, so that wait has no race, and busy readers cannot starve it.

At first the sink looked for such snapshots in `pg_stat_activity`, and missed those of standbys. Adding the WAL senders and slots would still miss a standby that gives no feedback.
So the sink now runs `VACUUM FREEZE` on its checkpoint's table until `relfrozenxid` has passed the row. PostgreSQL does that only once every snapshot that it knows sees the row, and a standby ends its other snapshots before it replays the freezing.
The price is that the rewrite waits for all that holds back a vacuum, even for an older transaction that reads nothing.

If an old value does not fit the new type, no right answer exists. The column is then null in open snapshots, as a new one is.

These options were reasoned about, and not built. Nothing was measured.

| option | why not |
| --- | --- |
| `ALTER … TYPE` on the full table | Open snapshots see no rows. |
| Lock, and commit once no snapshot is open | A reader takes its snapshot before it waits for the lock, so new ones keep coming. |
| Fill a second column, commit, wait, and swap | `SELECT *` shows that column meanwhile, and every open transaction must end. |

An earlier guess was that no statement changes what an open snapshot sees. `COPY FREEZE` does.

## Cost

The table is copied once in the database and once through the leader, while its readers wait. A subscriber gets a truncation and all rows. An open snapshot sees later edits of a user's own columns.
