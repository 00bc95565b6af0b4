# Format 7

## The problem

Independent trials of 0.3.0 showed bugs whose fixes need new stored facts: a store's identity, the revisions that requests name, what a source's position is a position of, and what a replay must repeat.
Each could be [an optional field of format 6](format-6.md), at which 0.3.0 stops. But 0.3.0 stops only at a log that has such a field, and only while the field is there.
So an old server could go on beside a new one, and follow the rules that the fixes replace: it would write its own `--keep` over the store's, or run a connector by its path.

## What was decided

The number rises once, for all these fixes, and the layout stays. The first commit adds an empty entry of format 7 to three logs, as before, and 0.3.0 stops there.
Every new fact is an optional field, whose absence means what 0.3.0 meant. So nothing is rewritten, and a killed upgrade leaves nothing half-converted. [The page on the store](../docs/internals/store.md#the-format) lists the fields.

| option | why not |
| --- | --- |
| Stay at format 6 | Two releases could share a store until the first new field appeared. |
| Rewrite positions and checkpoints at the upgrade | Checkpoints lie in the sinks' targets, which may be down then, and which no commit of the store covers. |

## The fixtures

[The archives of format 6](../qa/released-stores/README.md) were written by `b654f06c`. The archive of connectors has the data folders of Kafka and OpenSearch, a dump of PostgreSQL and an Iceberg warehouse.
It must be unpacked at the path where it was made, because Iceberg's files and 0.3.0's connectors name absolute paths. Rewriting those would have tested our rewriting and not the release's bytes.
An unpacked store is a plain copy by its inodes, so the test deletes the marks that tell so. It sees a reload by what only a reload would undo: a stray row in PostgreSQL, the name of an index, and later edits of the sources' records.
