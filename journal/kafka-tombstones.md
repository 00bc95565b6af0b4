# A topic's keys prove that no tombstone was missed

[Declarations](kafka-declarations.md) have replaced most of this, but [the marks have returned](#the-marks-return).

## The problem

Compaction removes a tombstone after `delete.retention.ms`, and leaves only a gap in the offsets. An overwritten value and a transaction leave the same gap. The first check judged a gap by its age. Independent trials found [six ways](bugs/the-tombstone-check-trusted-clocks-and-settings.md) in which the age or the setting was unknown or false. It also stopped sound sources at any old gap.

## The decision

A key vanishes from a compacted topic only with its tombstone. So once compaction has removed unread messages, the source goes on only if the topic still mentions every key of the input. That needs no clock and no setting.

- `Gaps` shows whether anything was removed. A consumer hides markers and aborted messages, so it fetches a gap's offsets with the client's lower layer.
- `KeyCensus` compares 64-bit hashes of all keys, in slices that fit the heap.
- A tombstone can expire between the proof and its own turn. So a read of several batches proves again before its last, and its positions say `owes_proof` until then.

An input can soundly have keys that its topic lacks: from `submit`, from another source, from expired messages, or after a skip. Such an input may also go on if the source had caught up less than the retention ago. A missing time, a time in the future and a producer's timestamp prove nothing.

## Options that lost

Only the first was built.

| option | why not |
| --- | --- |
| The age alone, with its holes patched | Kafka keeps no history of settings. A position of 0.3.0 has no time, so each upgraded source of a transactional topic would stop. |
| Stop at every removal | An ordinary restart of a source can span a compaction. |
| The keys alone | It would stop a loaded input after such a restart. |
| Compare keys at every gap | Each transaction would cost a read of the whole topic. |
| A sample of keys, as the guard of snapshots takes | It misses a single delete. |

## What it costs

Speed was not measured.

- A proof reads the whole topic and the input's keys, and writes 8 bytes for each message to a temporary file. The first read of a large compacted topic therefore reads it twice.
- Messages between a transaction's markers may be fetched twice. So may those of a replay.
- `Gaps` uses classes that Kafka does not promise to keep. An upgrade of the client can break its compilation.

## Keys that move

Compaction works by partition. If a key's tombstone goes to another partition than its old value, that value stays, and mentions the key for ever.

| option | verdict |
| --- | --- |
| Compare pairs of partition and key | It misses a key whose only message in the new partition was the tombstone. |
| Note that the topic has grown | It misses growth before the source was added, and producers that choose partitions. |
| Ask every topic of several partitions for a short lag too | It stops the usual topic, whose keys do prove it. |
| Ask for that unless each key lies where Java's partitioner sends it now | Chosen. It needs no state, and a tombstone then goes where its value is. |

A producer that sends only its tombstones elsewhere leaves no trace once they expire. Kafka itself then keeps the value for every later reader.

## The source's own keys

For a shared input, the short lag trusted the setting and the clock. We had rejected a mark for each key because marks keep their history. But a mark need change only when its key is inserted or deleted, so `TakenKeys` now keeps them, for compacted topics. A marked key that is gone from its partition, though its offset has not expired, shows a lost tombstone for certain. So this check stops no sound source.

One `source sync` of a million tiny messages in four partitions, run once on an overloaded machine, took this much CPU:

| topic | new keys | the same keys again |
| --- | --- | --- |
| not compacted, so without marks | 12.8 s | 14.1 s |
| compacted | 18.6 s | 16.4 s |

The new keys wrote 125 MB of marks, with the merged files that clean-up then deletes. The updates wrote none. A deleted key's marks stay, and a reload adds up to two for each key. A shared input now also reads the whole topic when compaction has overtaken it.

## The marks return

A false declaration hid a delete that the marks can see, so a smaller `TakenKeys` is back, as a check of the declaration. A read that passes a gap counts the keys before its last batch, and a mark carries that debt through a crash. The input's own keys would need no marks, but say nothing in a shared input.

It costs a read of the whole topic whenever compaction has overtaken the source, and the marks of a compacted topic. One `source sync` of 500,000 tiny messages in four partitions took this much CPU, in three alternating runs on four cores:

| messages | without marks | with marks |
| --- | --- | --- |
| new keys | 7.7 to 8.7 s | 11.5 to 13.7 s |
| the same keys again | 11.0 to 11.3 s | 11.0 to 12.4 s |

The new keys wrote 44 MB of marks, with the merged files that clean-up then deletes. A topic that is not compacted gets none.

A key has no mark if its last message is from before the upgrade, or from while the topic was not compacted. Nor has it beyond the first 335,000 keys for each GB of heap in a replay or reload, which holds its marks until it ends. For such keys the declaration still counts.

## What stays open

No rule can cover a key whose value the source has not marked. Say that `submit` brought `k`, and the source has read `a=1`. While it is away, the retention is lowered and raised again. In one history the next messages are a tombstone of `k` and `a=2`, and in the other `a=2` twice. Compaction leaves `a=2` at the same offset in both, and Kafka keeps no history of settings. The source must be wrong for one, or stop both, which would stop a loaded input at any restart that spans a compaction. A clock that is wrong by more than the retention hides the lag in the same way.

`KafkaSourceIT.aRetentionThatWasBelowTheDeclaredOneHidesNoTombstoneOfAKeyFromElsewhere` shows it.
