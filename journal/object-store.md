# A store without folders

## The problem

`Storage` had 32 methods, and eight classes renamed through it. The log kept late writers out because their folder was gone. S3 has neither
folders nor renames, so a straight port would let a writer that slept through a clean-up win a slot again, and lose its batch.

## What was built

`ObjectStore` has what a provider must implement: create, open, create-if-absent, size, status, list and delete. `Storage` adds only methods whose defaults suit a bucket.
Folders (`FolderStorage`) and the moving inbox (`Inbox`) are optional, and `ArchitectureTest` names the few classes that may know of folders. `LogStore` has all that differs between the two kinds of log.

| what rested on folders | now |
| --- | --- |
| A dropped slot could not be filled | `ObjectLog` looks for a marker after every put, read and miss |
| A store appeared by a rename of `logs/` | In a bucket, one create-only file names a random prefix |
| A draft's markers were empty folders | They are empty files. Each side still writes before it looks, so the model is unchanged |
| A hold on uploads was renewed by a rename | Its first file stays, and renewals are further files, which alone hold nobody |
| A listed upload had not been cleaned up | A late file can bring a prefix back. So a writer looks at its adopted files again whenever more of the batch log has been archived |
| Every dead upload was renamed | Only where there is an inbox |
| Saved answers were moved | `handOver` copies. A file system still renames, since a run may have failed for a full disk |
| An export swapped folders | In a bucket it needs an empty prefix, copies the winning attempts there, and ends with `_SUCCESS` |

## Options that lost

- **Let every `create` make its parent folders.** Then `prepare` could go. But on a disk a late task would bring back a swept draft, or a deleted store.
- **Write a new store's logs in place, and the charter last.** A creator that sleeps would then write into the winner's logs, or into a backup's.
- **One create-only file that says "sealed" or "abandoned".** It needs content, and so a block on HDFS and room on a full disk.
- **Copy logs entry by entry through `CommitLog`.** With one layout of slots the existing copier serves both kinds. The copy only has to drop what the original had dropped.
- **One create-only name for each shard of an export.** It spares the copy, but a second attempt could not prove that the first one's file has its digest.
- **A `logs()` method on `Storage`.** The packages `io` and `log` would import each other. A provider chooses its log by having folders or not.

## How it was checked

An earlier model had two writers, a reader and a repeated request, and its search with two cleaners did not finish: a second try was stopped at 200 million states and 11 GB, without an error. `objects.pml` watches one process and one slot, and lets all others fill emptied slots at any time,
which covers any number of them. With two cleaners and eight slots Spin finds no error in 6.4 million states, and finds one for each of six shortcuts.
A first version that recorded every slot and marker was stopped after 62 million states.

The tests that put a fault at each step, and the simulation, also run on a bucket in memory. `BucketStoreTest` runs the commands on it.

## Why disk and HDFS keep `FolderLog`

`496dac12` gives `ObjectLog` the barriers and folders that a file system needs, and times both logs in turns. These are medians in microseconds, over the last three rounds on a quiet machine. HDFS ran in the same process, and a time limit ended it after four rounds.

| | disk: folders | markers | HDFS: folders | markers |
| --- | --- | --- | --- | --- |
| commit | 720 to 1,100 | 800 to 970 | 16,100 to 18,000 | 14,000 to 17,700 |
| confirm the head | 10 to 11 | 14 to 24 | 1,010 to 1,110 | 1,180 to 1,370 |
| read an entry | 12 to 13 | 16 to 24 | 1,360 to 1,770 | 1,610 to 2,270 |
| poll | 9 to 10 | 13 to 22 | 630 to 670 | 480 to 560 |

We expected a larger gap. On HDFS markers made commits no slower and polls quicker, but confirmations 8 to 24% slower and reads 14 to 28%. Three other costs weighed more:

- **Markers stay for ever.** Under steady uploads the batch log can commit every 17 ms. That leaves up to 160,000 files a day in the NameNode's memory. A bucket does not mind. [Eras](s3.md#round-trips) would bound them, for one more look in every read.
- **A drop must create a file before it frees any,** which fails on a disk without inodes or at HDFS's quota of names.
- **Little code would go.** The trial needed 60 lines in place of 124, and still lacked markers for the epochs that released stores have dropped. The barriers and the install by rename stay either way.

So the trial was not put through the fault campaigns. [S3](s3.md) closed the gaps for late files and late duplicates, and lists what remains.
