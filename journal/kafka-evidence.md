# A Kafka source takes only what it can show

[Declarations](kafka-declarations.md) have replaced most of this.

## The problem

[The first design](kafka.md) listed the events that it doubted, and took all others. Independent trials against a real PostgreSQL and Debezium found eleven more ways to a wrong input under a healthy status.

## The decision

A message is taken if it shows what it means, if the topic's earlier messages do, or if an option vouches for it. Otherwise the source stops, and names the cure.
`MessageConverter` reads each message alone, on many threads. `TopicHistory` then judges them in order, and keeps what it learns in marks, which are committed and rolled back with the records.

Before, the parser's threads converted messages as they read, and the evidence was checked afterwards. That can refuse a batch, but cannot choose how to read a quoted key. The price is that a batch of events now holds its lines beside its messages. Throughput was not measured again.

## Options that lost

These were reasoned about, and not built.

| option | why not |
| --- | --- |
| Follow a shift of deferrable keys, by ignoring a delete whose old row differs from the key's last create | A shift of equal rows sends the same events as one row that moves twice. A row that passes through a taken key looks like an insert and a delete. So it would be right only most of the time. |
| Mark every insert, to find a shared key across batches | The marks would grow with the table. Only changes of keys are marked. |
| Stop only at a column that earlier events had | That misses a topic without a snapshot, a type that Debezium never sends, and a source of 0.3.0, which has no such mark. |
| Take a second snapshot as a snapshot of the input | It spans batches and partitions, can be cut off or filtered, and would delete what other sources sent. |
| Know a snapshot by its mark `first` | A snapshot of one row has only `last`, and compaction can remove either. |
| Let a later null prove the converter's setting for its whole batch | The operator may have changed the setting in between. |
| Stop at a null collection in any plain record, since it may be a flattened event | That refuses sound input. |
| Reload a compacted topic as a snapshot | The input may also have records from `submit`. |
| Stop at every gap in a compacted topic | Each transaction leaves one. |

## Flattened events are not read

At first they got a format of their own, and shared the envelope's checks. That was a wrong guess: the checks rest on what the flattening drops. An independent trial found [four bugs](bugs/flattened-debezium-events-keep-deleted-rows.md) at once.

| option | verdict |
| --- | --- |
| Patch the four | The hidden `TRUNCATE` could only be vouched for, snapshots and deferrable keys would need added fields, and the transformation can also drop deletes and rename its fields. |
| Stop at them | Chosen. The guide of 0.3.0 already asked for the envelope. |
| Doubt an unmarked null if either the topic's name or the key has Debezium's form, and not only if both do | Built, and undone. It refused plain records just as the guide describes them, and still missed events with both rewritten. Those have the bytes of a plain record, so their false null stays a known issue. |
| Let `format=json` vouch for plain records | A source of 0.3.0 may have that option on flattened events. |

### No rule can tell an unmarked event from a record

A real Debezium, flattened and rerouted and without its headers, sent an insert with an array of 14 kB, and then an update that left the array alone. The broker's log had no header for either. The update had the key `{"id":1}` and the value `{"id":1,"note":"updated","n":null}`. Both messages equalled, byte for byte, what Python's compact `json.dumps` writes for a producer that clears `n`.

One of those two histories needs the array, and the other the null. A source sees only the topic, so it must be wrong for one, or stop both. That holds too for the narrowest doubt, a null that replaces a large value under a key that is an object: it stops that sound producer. And a dropped `TRUNCATE` leaves no message to doubt. The only full cure is to have the operator vouch for every plain topic, which would stop each such source of 0.3.0 for a setup that the guide has always excluded.

## What leaves no trace

In each row, both causes send the same bytes. The guide states these as requirements.

| fault | looks like |
| --- | --- |
| Under another index as the identity, a delete whose indexed value is zero, or a change of the key alone | a delete of row 0, or a plain update |
| Under a deferrable key, a new row takes a key and leaves it, while the old row stays | an insert and a delete |
| A default in place of a null, without schemas | that value |
| A flattened event without headers, `__op` or `__deleted` | a plain record |
| A connector that took no snapshot | a table that began empty |
| A retention that is lowered and raised again between two reads, [if the input is shared](kafka-tombstones.md#what-stays-open) | a gap of overwritten values |
| A `TRUNCATE` under the default `skipped.operations` | nothing |
| A `numeric` NaN, or an array of two dimensions, as one trial saw | a null |
