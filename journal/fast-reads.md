# Reads without a hand-over

## The problem

A cached read cost 113 core-µs, of which the lookup was 15% and waking threads 41%: from Jetty's selector to a worker, to the thread that confirms the head, and back.
On HDFS that confirmation is a journalled write, which put the p99 at 42 ms at rest. And a stream kept its turn while its client read, so eight slow downloads shut out every follower.

## What was tried

`qa/benchmarks/run reads --pages 200000 --seconds 8`, on 8 cores with 64 connections from other cores, in turns with `e6e3e644`. Three runs each.

| design | core-µs a read | p99 at rest, ms | thousand reads a second during runs |
| --- | --- | --- | --- |
| `e6e3e644` | 113, 117, 110 | 2.5 to 2.6 | 33, 33, 33 |
| The confirming thread answers all who waited | 72, 66, 65 | 3.2 to 3.6 | 28, 30, 32 |
| **It hands them back to their selectors** | 59, 60, 66 | 1.3 | 38, 33, 36 |
| `at_least`, which never leaves the selector | 42, 46, 46 | 1.4 to 1.7 | |

The first design was cheaper, but made the slowest reads slower. One thread did every lookup, and Jetty woke a worker after each answer that was sent from a foreign thread.

A read of the latest version costs 0.53 of what it did, which misses the target of 0.5. With `at_least` it costs 0.41. The profile is now flat: the lookup is a quarter of the time in Java, and Jetty most of the rest.
To confirm the head on the selector would close the gap, but a disk that hangs would then stop every connection, with no deadline.

## The rules

- **The selector only succeeds.** It answers a few rows under a key from the block cache. A miss, a refusal or a failure goes to the ordinary route, so each error is written once. A miss keeps its confirmed version.
- **Staleness counts from when the storage was asked.** A thread confirms the head each second while anyone says `at_least`, and fetches a new version's segments for up to 2 s before it switches. The bound of 5 s leaves room for both.
- **Short and long streams have separate turns.** `changes` is first computed into 128 KiB. If it does not fit, it starts again as a download.

| for slow downloads | why not |
| --- | --- |
| Give up the turn while a write blocks | Each open stream holds its cursors, so their number needs a limit all the same, and followers would share it. |
| Break off the slowest when another waits | More loaders than turns would break each other off for ever. |
| Spool to disk | A table can be larger than the disk. |
