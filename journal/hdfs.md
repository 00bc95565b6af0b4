# A frozen DataNode, and a cure that was worse

## The problem

HDFS adds 5 s for each DataNode of a pipeline to the client's deadline, and no setting takes that away. A write through a frozen
DataNode therefore hangs for about 20 s. With five DataNodes, three of five pipelines meet the frozen one.

## Twins at a fixed time: a retry storm

Files of up to 4 MiB are held in memory, and a slow write is raced against a twin under another name. At first a twin started
every 1.5 s, up to five attempts. The guess was that a slow write means a bad pipeline. It can also mean a busy cluster.

1,200 writers at once, on three clients and five DataNodes, all on one very busy machine (load 75 to 140); one run each:

| | median | all answered after | failed |
| --- | --- | --- | --- |
| a twin every 1.5 s, any number of writes at once (09ea39e) | 40 s | 51 s | 28 |
| 32 writes at once for each client, and a twin only after five times the usual | 4.2 s | 7.8 s | 0 |

In the first run pipelines timed out until clients had excluded all five DataNodes. Both remedies were applied together, so their
shares are not known. Log entries skip the queue, since each has many writers waiting for it.

With the second design, three writers and three readers ran for 22 s while one daemon was frozen. No request failed.

| frozen | longest accept | longest confirmed read |
| --- | --- | --- |
| one DataNode | 11.5 s | 1.9 s |
| the active NameNode | 6.3 s | 4.9 s |

An accept is two writes, and each may keep meeting the frozen DataNode until the NameNode calls it stale, after 6 s.
Hadoop's dead-node detector was not tried: hedged reads and the NameNode's list of stale nodes were enough for reads.

That was wrong for a file that is open already. When a worker was destroyed among 16, a stand-in lost a second at every read of such a file, for five
seconds a file: a raced read succeeds, so the stream never learns, and asks the dead replica first again. Now a read that was raced makes the next one open the file
anew. In `HdfsFaultsIT`, 600 reads asked a silent replica 140 times before; now they must stay under 60, and 15 is the mean to expect. Telling every task which hosts the driver has
lost was not built, as the NameNode knows it about two seconds later. ([Since changed](full-runs.md#reads): we now hedge reads ourselves.)

## Damage or outage

Derived state that is lost must end in a rebuild, and a short outage must not. A client's own failure to read proves nothing, as it
may be the one that is cut off. So it asks the NameNode for the last heartbeat of each holder, twice, 30 s apart, and gives the
file up only if none has moved.

A wrong guess: that the NameNode would mark a block corrupt once we had failed on all its replicas. A test that corrupted all three
got `UNAVAILABLE`, and would have for ever: the client reports nothing in that case. We now try the same range without HDFS's
checksums, and if only that works, the file is damaged.

## The barrier

A journalled write proves that a NameNode is active, but only the one that took it. The client may fail over between a look and
that write, so it counts its failovers, and looks again if the count has moved.

## An answer that is not in the journal

The worry was that a client counts replicas at a deposed NameNode. That is harmless: a DataNode reports a replica only after it has
synced it, so any NameNode's count is of replicas that were durable. Following it up found worse.

We had believed that a NameNode journals each change before it answers. It holds back only its *first* answer. Cut off from the
journal, it stays up for 20 s. A client times out after 2 s, tries the standby, comes back, and repeats the call. That is answered from
memory: by the retry cache for `create` and `rename`, and by "done already" for `addBlock` and `complete`. So a whole file, and the rename
that commits it, could succeed with nothing journalled. A winner passed no barrier, and would have acknowledged the batch.

`HdfsFaultsIT` gives a real NameNode a journal that hangs, and then deposes it. A finished file, a log entry and a move each vanished.
No campaign had seen this. The window needs several timeouts in a row before the failover.

A call is repeated only after a failover, and those were counted already. So if the count moved during a write or a rename, a barrier now
looks whether the file is closed at its length, or has its new name. If not, it is done again. A rename is known by the file's id, at the price of
one more read: "the source is gone and the target is there" is also true when another writer won and the old epoch was dropped.
A barrier after every change would have been simpler, and would add a journalled write to each file. It was not built.

## A block that is not in the journal

That barrier comes after the write, and so after the bytes have reached the DataNodes. Their block's id was never journalled, so the next
NameNode gives it, with the same generation stamp, to another file. We had left this as an untested worry. An independent review wrote the test,
`ReusedBlockIT`: three DataNodes are cut off with the old NameNode, and return once the new file is written elsewhere. Both files had three bytes,
and a read of the new one **returned the lost one's**. HDFS tells replicas apart by id, stamp and length alone, and may delete the true ones as surplus.
Our checksums would have stopped the work, but an acknowledged batch could have been gone. Equal lengths are not rare among log entries. No campaign had met it.

Now a *repeated* request for a block is followed by a journalled write on the same NameNode, before the client hears the answer (`JournalledBlocks`).
A first request costs nothing more. Not built: synchronous edit logging, which by our reading does not cover the repeated answer either; and a jump in the
ids at each failover, which would need a patched NameNode and not help on a user's own HDFS.

The fix failed two older tests. The writer now waits before its block, meets the next NameNode there, and is told that its file does not exist. That was taken
for "the folder is gone", which ends a write. Now only the refusal to *create* a file does, and both tests pass unchanged. As they no longer reach the
barrier at a file's end, a new case with a large file does.
