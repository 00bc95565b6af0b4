# Declarations in place of Kafka's evidence

[Old rows](debezium-old-rows.md) and [the leaders' logs](kafka-leaders.md) now check much of what this page leaves to declarations.

## The problem

The source tried to [prove Debezium's settings from its events](kafka-evidence.md), and [that no tombstone was missed from the topic's keys](kafka-tombstones.md). That took about 1,500 lines, some on Kafka's internal classes, and still left wrong answers:

- Debezium's default drops a `TRUNCATE` without a trace, and a flattened event can have the bytes of a plain record.
- A `delete.retention.ms` that is lowered and raised between two reads leaves the same topic as an overwritten value does.
- Values ignored their schema: a time changed its unit with its column's precision, and bytes filled a `String` as Base64.

In the first two cases a sound topic has the same bytes, so no finer detection can help.

## The decision

The operator declares what no message shows: the format, Debezium's settings in one option, the zone and unit of times, and the least retention of tombstones. We keep only the checks of a declaration that are certain and need no history, such as a placeholder, or a row without its envelope.

A read passes a gap in a compacted topic's offsets only if it lags by less than half of the retention. The other half allows for clocks. A reload repairs the rest: it is a snapshot wherever only a tombstone can have removed a key, and otherwise asks.

| option | verdict |
| --- | --- |
| Stop at any long lag | It stops a topic that nobody has compacted. Consecutive offsets prove that nothing is gone, at no cost |
| Trust the retention that the broker reports | A briefly lowered one hides a delete, even of the keys that the census had protected. Hence the declared least value |
| Ask for that value when the source is added | It burdens topics that never show a gap. The stop at the first gap loses nothing |
| Stop at every gap | Without internal classes a transaction's marker looks the same, and an ordinary restart can span a compaction |
| Reload by itself at a gap | Each restart would read a transactional topic again |
| Hold a first read or a reload to the lag too | With a short retention neither could ever end. Compaction removes a value before its tombstone, so a slow one counts its range again, and passes if nothing has gone. A mere count stopped a sound first read in a test, since the cleaner removed overwritten values meanwhile, so a read of one batch now starts over |
| Trust a reload of any compacted topic | A key that has changed partitions keeps its old value there after its tombstone has gone, so the reload brought it back. It now asks if it passed a gap, and any message has ever lain elsewhere than Java's partitioner would put it |
| Trust a first read | It takes the same outlived value. It now stops before the batch in which it has seen both a gap and such a message, in this process or an earlier one, and the reload asks. Earlier batches were true at their offsets. A sound topic of another partitioner costs one consent |
| One option for each of Debezium's settings | Five options that each have one legal value say no more than one |
| Replace `HeldKeys` by waiting for all open transactions | It saves 230 lines, but one long transaction would hide all earlier messages from `source sync` |

## What it costs

Speed was not measured. A compacted topic no longer writes a mark for each key, and no read compares keys.

A false declaration gives wrong rows, as do a clock that is off by half the retention, and compaction that is turned on and off between two reads. A shared input, or one whose topic also expires, needs a snapshot from elsewhere to be rid of missed deletes.
