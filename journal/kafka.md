# Kafka as a source

## The problem

[The log's check of positions](sources.md) makes each offset count once. That still leaves several ways to a wrong input without a word.

| way | what was decided |
| --- | --- |
| Messages expire before they are read | The consumer never resets an offset. An empty topic gets a position too, and a new partition starts at 0, so the loss of their first messages shows. |
| A topic is made anew, and grows past the old offsets | The position has the topic's id, which is checked after each fetch. |
| A broker loses its last messages, and reuses their offsets | The position has leader epochs, which the brokers validate. At first that happened only if there was something to read. A test that refilled the log to exactly its old length caught this, so a new epoch now causes a read too. |
| New partitions move a key, and a backlog ends with the key's older message | Partitions are merged by timestamp. The price is that one silent partition holds up all. |
| Debezium's delete has made-up values outside the table's key | Deletes come from the message's key, which must have the input's key fields. |
| Debezium's placeholder would become the page | It stops the source, if the input declares that column. At first only envelopes were checked, and an independent review added flattened events, with their `__deleted`. So each message is now parsed twice. |
| A topic is keyed by host or by event, and a tombstone deletes nothing | To refuse such topics would refuse the many that have no tombstones, and a mark for each key would grow with the topic. One mark remembers the first message with another key than its record, and any later tombstone stops the source. |

`DebeziumIT` confirms the placeholder of eight types. For `double precision[]` Debezium sent null instead, with a warning in its own log.

## A null that means "unchanged"

At first the docs only warned of that null. Now a null in a declared array, map or struct stops the source if its event may be an update and does not prove the full replica identity.
`nulls=take` goes on, and the snapshot that the message asks for repairs the rows. It cost about 110 lines.

| first guess | why it was wrong |
| --- | --- |
| Only `op: u` is at risk | An update of the key is a delete and a create, and the create has the same null. A header tells it from an insert. |
| A `before` proves the full identity | `REPLICA IDENTITY USING INDEX` sends one too. An index's columns are `NOT NULL`, so only the old value of a nullable column is proof. A table that has the full identity can therefore stop once, and then needs only the option. |
| Spare the arrays that have a placeholder | Debezium picks it by the type's name in PostgreSQL, and the schema of `text[]` is also that of `citext[]`. |
| Let `--skip-changed` pass these events | It would also skip real nulls that come after the snapshot. |

A flattened event is known by Debezium's header, `__op` or `__deleted`. [Those now stop the source](kafka-evidence.md#flattened-events-are-not-read).

An independent review found the same null in three scalars: `varbit`, a long `numeric`, and `bytea` under `binary.handling.mode=base64`. They now stop the source too, unless the schema declares at most 38 digits or 128 bits.
Base64 has the schema of text, so that list could never be complete. [It was turned round](kafka-evidence.md).

## Memory, and other options

The merge needs a message of each partition, and a broker sends a producer's batch whole. So 200 partitions with batches of 1 MB overran a heap of 256 MB.
A partition now keeps only its share of a fetch, and fetches the rest again. Those 400 MB then took 18 s on a busy machine.

The options below were reasoned about, and not built.

| option | why not |
| --- | --- |
| A sink for Kafka Connect | It needs a second cluster, and would bypass rollbacks and `source sync`. |
| Fill the placeholder from the stored record | The key's last record may be in the same batch, in a waiting batch or in an older schema. That needs partial updates in the engine. PostgreSQL does it with one setting. |
| Fill it from the event's `before` | Without the full replica identity, `before` lacks the column. With it, Debezium sends no placeholder. |
| Skip all bad messages on request | A repeated request would skip messages that nobody has seen. The option `skip` names offsets. |
| Pass any setting to the client | Some load classes, hold passwords or turn the checks above off. |
| Read events as trees of Jackson | That decodes and encodes every page and number. Values are copied as bytes, and a repeated schema is only compared. |
