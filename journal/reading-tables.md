# Reading tables

Readers need a key's rows at 50,000 a second from 8 cores, and the changes between any two versions, with none of the
job's code. Tables are the same segments as all other state, so a lookup must ask each segment of its partition.

## What a lookup keeps between requests

Measured in one process, without HTTP: 8 threads, random keys among 8 million, 2,000 partitions, 8 segments over each
partition, files in the page cache. The machine's 32 cores had a load of about 80 from other work, so CPU time is the
figure to trust. Three warm rounds of 200,000 lookups each.

| kept | 4,000 segments, a file each | 64 segments |
| --- | --- | --- |
| segments by partition, and open files | 103 to 106 µs | 115 to 119 µs |
| also the parsed indexes | 81 to 83 µs | 73 to 77 µs |

Keeping parsed indexes makes three reads of a segment into one. We expected that to save over half the time; it saved a
fifth to a third. We dropped it all the same: `RecentReads` (0b5eb9d) had meanwhile come to keep the bytes of indexes and
popular blocks, which saves the same reads, and one cache is enough. We did not measure the two together. By CPU time,
the first row is 77,000 lookups a second on 8 cores; on that busy machine we saw 26,000 to 33,000.

Open files are bounded and counted, so one is closed only after its last read. Readers hold a handle, not the file,
which is how `changes` walks 2,000 partitions with a few descriptors.

## The `after` token

The obvious token is the last row shown, but a URL may be 1 MiB and the token travels in a query string. A position in
a file would tie it to one layout. Ours is the version, the shortest prefix that separates the next row from the last
(at most 256 bytes beyond the key asked for), and how many occurrences to skip from there. The count also lets a page
end inside a row that occurs many times. The price: rows that share over 256 such bytes are paged by skipping.

## The order of changes

In byte order a key's new row can come before its old one, and a follower that applies lines by key would then delete
what it had just written. Two passes would double the cost of the merge, and holding a key's rows is unbounded. We hold
one row, and read a key a second time only when several rows come under it.

## Exports

parquet-java's `ParquetWriter` and its codecs stand on Hadoop's configuration. Driving its file writer directly, with
zstd from the library we had, needs no Hadoop when it runs. We hoped to need none to compile either, but `javac` cannot
choose among the constructors without it, so it is a `provided` dependency that the engine's tests run without.

## A cold command

A tick on 20,000 pages, 8 processors, the same busy machine, core-seconds over three runs each:

| JVM | `run` | `status` |
| --- | --- | --- |
| as it comes | 4.3 to 5.3 | 1.7 to 1.8 |
| a class-data archive | 3.8 to 4.3 | 1.3 to 1.5 |
| only the first compiler | 2.6 to 2.9 | 1.1 to 1.5 |
| both | 2.0 to 2.4 | 0.9 to 1.0 |

The `deltaforge` script gives every command the archive, and those that only look the first compiler alone. `run` keeps
both compilers, since it cannot know beforehand that it is not a build. Whoever cares for freshness runs a server.
