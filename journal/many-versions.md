# Thousands of kept versions

## The problem

Under `--every now` the default hour keeps thousands of versions, and [none of them has a copy of the state](kept-versions.md#versions-that-only-their-age-keeps). So one old table is the newest minus every later delta. That had two costs. Whoever asked for each version's tables paid the square: a backup, the check after a full run, and `log`. And a read held a cursor of about 12 KB on each delta.

## The options

| option | verdict |
| --- | --- |
| A shorter hour, or a limit in bytes | The hour is what lets a mistake be undone. Not built |
| A full version after every 64 | It bounds every walk, but made the store 11 times as large in 0.3.1 |
| A larger cache of deltas | It spares the decoding, and leaves the square. Not built |
| **One walk from the newest to the oldest** (`TableWalk`) | Chosen. A version needs what the next one needs, and one delta more, unless it has tables of its own |
| Count cursors against the readers' memory, and answer 429 | One read of a version that is 15,000 old would want 180 MB. Not built |
| **Add the small deltas up one at a time** (`FoldingCursor`) | Chosen. It holds one cursor and a sorted range of rows, whose end it lowers when the range outgrows its budget |

The budget starts at 128 KB, and doubles with each range up to a thousandth of the heap. A scan seeks in each delta once for each range, so one that is far larger than the budget is slower than a merge was. Ranges run on across partitions, since a small run writes one segment for many.

## Measurements

One run, on three cores of a busy machine: a local server with 800 MB of heap, four tables of 3,000 rows, and 13,501 versions of one changed record each, which took 449 MiB. The aim was 15,000, but the time ran out. Neither HDFS nor S3 was measured.

| | seconds |
| --- | --- |
| `log` of a key that never changed, which also indexed version 1 | 9.1 |
| then a lookup in version 1 | 0.12 to 0.20 |
| 64 such lookups at once | 3.6 |
| the changes from version 1 to the newest | 0.9 |
| `backup` | 87 |
| the wait of a batch after `run --mode full` | 4.1 |

## What is left

- The first read of an old version's table decodes the entry of each later version, and keeps a list of their segments, which its readers share. Each lookup then opens each delta of its partition.
- A backup holds the list of all segments, and clean-up waits for [the check after a full run](bugs/batches-waited-for-the-check-after-a-full-run.md).
- A version of one changed record of 200 bytes takes 37 kB of a local disk: 13 for its log entry, 10 for input and 13 for state. The folders and the rounding to blocks are about 8 of those. Three times the store of `--keep 48` would allow about 8 kB in all, so entries would have to be saved as differences, and old versions' files be packed together. That was not tried.
