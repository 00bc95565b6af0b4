# A topic's keys prove that no tombstone was missed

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
| Mark each key that the source takes, so that shared inputs have a proof too | It needs a lookup for each message, and marks keep their history, so they grow without bound. |
| A sample of keys, as the guard of snapshots takes | It misses a single delete. |

## What it costs

Speed was not measured.

- A proof reads the whole topic and the input's keys, and writes 8 bytes for each message to a temporary file. The first read of a large compacted topic therefore reads it twice.
- Messages between a transaction's markers may be fetched twice. So may those of a replay.
- `Gaps` uses classes that Kafka does not promise to keep. An upgrade of the client can break its compilation.

## What stays open

For a shared input, a retention that is lowered and raised again unseen still hides a tombstone. So does a clock that was ahead by more than the lag exceeds the retention. The store does not record who wrote a key, so that state equals a sound one. `KafkaSourceIT.aRetentionThatWasLoweredUnseenHidesNoTombstoneOfASharedInput` shows it. A set of the source's own keys that forgets its history would close it, and has not been tried.
