# Our own sorted file

## The problem

A tick looks up some 100,000 rows among 150 million, in sorted order, in files that may be remote. A build writes them all.

## The options

From the study that preceded this code: CPU time on one core, warm cache, 30-byte keys.

| | bytes a row | write | scan | sorted lookup at 0.04% / 2% / 25% of keys |
| --- | --- | --- | --- | --- |
| plain Java blocks (4 KB, shared prefixes, LZ4, CRC32C) | 10.1 | 71 ns | 36 ns | 3.2 / 0.66 / 0.16 µs |
| RocksDB SST through JNI | 11.8 | 312 ns | 246 ns | 4.1 / 1.7 / 0.9 µs |
| Parquet, small pages | 9.8 | 235 ns | 183 ns | 53 / 8.0 / 0.7 µs |

Plain blocks are fastest in every column but size, and can read ranges of a remote file, which RocksDB cannot.

## What we added

- **Two levels of index.** Blocks come in chunks of 256 KB, each with its own index, and a root lists the chunks. A writer
  holds one chunk, and several writers can share a file. Ascending lookups read each index at most once, so a run needs no cache.
- **No restart points.** A lookup compares only those rows whose shared prefix says that they could reach the target.
- **The segment's id is mixed into each checksum,** so a stale or swapped copy of a file fails like a damaged one.
- **A merge that knows common prefixes.** Rows arrive with the length that they share with the row before. A tree of
  losers that keeps those lengths decides most matches by comparing two integers.
