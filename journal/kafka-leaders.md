# Only a partition's current leader says what it holds

## The problem

A broker that is cut off from its controller still answers as the leader. In trials the source took its old end for having caught up, and missed a tombstone. It also took that end for lost messages, and gave up a sound position. A clock 20 s behind did the same, and a topic that was compacted only between two reads hid a delete.

## The decision

- **Leaders.** A new leader comes from among the in-sync replicas, and a deposed one cannot shrink that set. So each look asks every in-sync replica for its view, and the newest one counts. Ends must have its epochs. At each change the clients start anew from brokers that share it.
- **Gaps.** `Gaps` is back, which [the declarations](kafka-declarations.md) had removed. Without it, a topic that is not compacted now must either pass a removed tombstone or stop at each transaction.
- **Doubts.** A stop for the lag is not saved, and ends if a clock was its cause. What the next look could not see again is saved: a lowered retention, and a doubt that arises after a batch with a gap was accepted. A saved time that both our clock and the messages put far in the future is a verdict too, since waiting for it would hide the lag.

Both `Brokers` and `Gaps` use classes that Kafka does not promise to keep. These options were reasoned about, and not built.

| option | why not |
| --- | --- |
| A consumer's `endOffsets`, which names an epoch | It may have that epoch from the deposed broker |
| Compare the answer's epoch with the position's | A source that has never met the new leader has the old one too |
| Let a look count although an in-sync replica is silent | That replica may be the new leader |
| Ask at the first gap whether the topic is ever compacted | It stops every transactional topic once |
| Compare messages' times with our clock alone | A producer that is always ahead would stop the source at each gap |

## What it costs

A look sends one more request to each in-sync broker, and waits while one is silent, until Kafka drops it. A client that cannot reach such a broker cannot read. A transactional topic is fetched up to twice, but not decompressed again. Speed was not measured.

A first read that passes a gap after an election reads the topic again, and needs a reload if compaction has changed what it took.

## What stays open

- A retention that was briefly below the declared one leaves the same log as an overwritten value. [The source's marks](kafka-tombstones.md#the-marks-return) now show it for the keys that came from the topic.
- A producer whose clock jumps ahead by half the retention looks like a pause of ours. If compaction also removes unread messages in that same read, the source needs a reload.
- One message with a time far ahead ends the messages' evidence until that time, which each quiet look puts off.
