# Debezium's old rows must follow from its earlier events

## The problem

[Declarations](kafka-declarations.md) were true when they were made, and a later `ALTER TABLE` made them false. Trials on a real Debezium then lost rows under a deferrable key, deleted row 0 under an index as the identity, and kept cents beside euros. In each case some event's old row was missing, or was not the row that its key had.

## The decision

- The connector's JSON replaces the word `confirmed`. The client strips it to the checked settings, since the store saves options and the JSON has a password.
- `RowHistory` keeps a mark for each key: a hash of the declared columns, and the highest LSN. An event with a higher LSN must have that row as its old one.
- A repeated event has no higher LSN, so it is applied unchecked. A snapshot's row may already include a change, if that change's transaction is not younger than the snapshot's, or was committed before the row was read.
- `ColumnHistory` stops at a declared column's new type or later place, which also shows in a table that only gets inserts. `altered` passes a harmless one, such as `int` to `bigint`, whose events equal those of a `USING` that changes values.
- `SnapshotProof` takes a later snapshot if it shows every earlier row.

These options were reasoned about, and not built.

| option | why not |
| --- | --- |
| Compare with the input's record | Quarantines, corrections, rollbacks and new fields make that differ soundly. It has no LSN, and pending batches would have to be searched |
| Ordinary marks | They keep their history, so they would grow with every update. A reload would undo them, and so pass the event that had stopped the source. Marks under `/~` keep one value and outlast a reload |
| A fixed number of slots for recent keys | Row 0 may have left its slot when a false delete names it |
| One LSN for each partition | Transactions interleave, so only a key's LSNs rise |
| Drop repeated events | After a database is restored, new events have old LSNs |
| Have the servers read the JSON | Each would need a file with the database's password |

## Other databases

A place only has to be the same in a repeated event. If it fails to rise, an event passes unchecked, and nothing stops. So outside PostgreSQL the place is `source.ts_ms`, which every connector has. A binary log's file and position would change at a failover, and each other database has a form of its own.

- A snapshot's query and the log spell floats, JSON and `TIMESTAMP`s differently, so a snapshot's row is compared without those. We had guessed the first two, and the third stopped a sound table in the trial.
- An event passes if the key already has its new row. That allows for a snapshot without locks on a database whose clock is ahead.
- Only MySQL's and MariaDB's old rows are known to be whole. Elsewhere one with a null or a placeholder is no evidence.

We tried Debezium 3.7.1 by hand on MySQL 9.6, with and without schemas, and on MariaDB 10.11. A table of 16 types took 600 random statements and two kills of Kafka Connect, which repeated events, and the source never stopped. It did stop at a row that had changed outside the log, and at a key that MariaDB's cascade had freed. SQL Server and Oracle were not tried.

## What it costs

Each event costs two hashes and a lookup, and each key that was ever seen keeps a mark, which has only hashes and quotes no row. One `source sync` of 300,000 tiny events, run once on an overloaded machine with a heap of 512 MB, took this much CPU:

| events | without marks | with marks | files of marks so far, before clean-up |
| --- | --- | --- | --- |
| inserts | 12.1 s | 14.4 s | 48 MB |
| then an update of each row | 11.9 s | 17.8 s | 133 MB |

## What it does not see

- **A dropped partition.** PostgreSQL logs none of its rows, so the topic has the bytes of one whose rows were never touched again. `DebeziumIT.theRowsOfADroppedPartitionLeaveTheInput` shows it. The same holds for a rewrite that keeps a column's type and place, until a rewritten row changes. We gave three equal tables a dropped partition, such a rewrite and nothing, and then one insert each. Their topics had the same rows and schemas, even with `column.propagate.source.type` and transactions' metadata. Only a query of the database could tell them apart.
- **A foreign key's cascade in MariaDB,** which logs only the parent's row. In the trial, a child's topic had its snapshot and a later insert, and no event for the row that a cascade had deleted in between. A table whose parent row stays gives the same two events. `KafkaSourceIT.aRowThatAnUnloggedCascadeDeletesLeavesTheInput` shows it.
- **A JSON that is not the connector's,** as after the connector was edited.
- **A key without a mark.** Marks begin anew after an upgrade from format 8, a skip from offset 0 or of an unreadable message, a change of the input's fields, a gap from compaction, and in a reload of more new events than a sixteenth of the heap can mark. The key's next event then passes unchecked.
- **Outside PostgreSQL, an event with no later time** than its key's last one. MariaDB's times are whole seconds.
