# Each table in a target proves its version

## The problem

A checkpoint spoke for tables that could be restored without it, or that another prefix had made. Trials showed missing rows behind "up to date", and dropped live tables.

## What was decided

**PostgreSQL.** Each commit writes one stamp on the checkpoint's table and on every table of the job: the comment of a constraint `deltaforge_version`. The stamp names the checkpoint's table, the step and the version. A table with another stamp is loaded again, and one of another checkpoint is foreign.

**OpenSearch.** The checkpoint's document has a field `indexes`, with the UUID and shards' history UUIDs of each index and of the checkpoint's own. Any restore changes one of them.

What 0.3.0 wrote has no proof. It is trusted once, and never dropped unless a table of the same name replaces it. So a table that leaves the job in the very first step after the upgrade stays in the target.

These options were reasoned about, and not built. Nothing was measured.

| option | why not |
| --- | --- |
| The stamp in the table's own comment | That takes the lock that cancels autovacuum, at every step. |
| The stamp on an index | A table without a key has none. |
| A stamp document or `_meta` in each OpenSearch index | A snapshot takes metadata and each shard at different moments. |
| Count rows at each commit | It scans the table, and misses changed values. |

## Readers of one snapshot

A `REPEATABLE READ` reader saw a replaced table empty, so tables are now [altered in place](bugs/a-postgres-reader-sees-a-replaced-table-empty.md). Waiting for older transactions would not cure that: one that starts between the load and the swap would see the new table beside the others' old rows.
