# Ingest: where a tick's time goes

A tick at a million pages is 20,880 lines, 42 MB unpacked, and 422 of them have changed. So nearly all the work of ingest
is spent on lines that the run will drop. Before tuning anything we timed each phase alone: thread CPU, the median of 15
passes, on a machine shared with other builds (load about 9 on 32 cores). The program is `IngestFloors`, in commit e55612c.

| phase | way | ms | bytes out |
| --- | --- | --- | --- |
| unpack | zstd | 31 | |
| | gzip, Commons Compress | 162 | |
| | gzip, the JDK | 126 | |
| parse | Jackson's streaming parser, through strings | 252 | |
| | our scanner, bytes to encoded bytes | 46 | |
| fingerprint | SHA-256, with the processor's instructions | 39 | |
| compress bodies, 33 KB blocks | zstd 1 | 156 | 15.2 MB |
| | zstd -1 / -5 / -20 | 155 / 112 / 55 | 19.5 / 22.8 / 28.6 MB |
| | LZ4 | 120 | 20.9 MB |
| write and sync | as they are | 16 | 42.0 MB |
| | compressed | 6 | 14.2 MB |

**Our own scanner.** It is five times as fast as Jackson, and the Jackson figure leaves out the strict UTF-8 check that it
would need on top. The price is a JSON parser to keep right, so a test holds it to Jackson and the JDK's decoder on
100,000 random and damaged lines. The Jackson reader is in e55612c.

**Bodies are not compressed on a local disk.** The first version compressed them with zstd, like the kept input. That cost
more than unpacking, parsing and hashing together, to save 10 ms of writing, for files that are deleted after the next run.
We expected LZ4 or a fast zstd level to be nearly free; on this text neither is. Bodies are still compressed where they
cross a network three times (HDFS), and where they stay (snapshots). Neither of those choices is measured yet, and a
disk much slower than this one would favour compression too.

**Our own gzip framing.** The JDK's reader takes trailing garbage for the end of the file. Commons Compress is strict, and
was our first choice (4abf101), but it took 28% longer and brought four jars. Now the JDK's `Inflater` does the work, and we
read the headers.

**zstd-jni accepts some cut files.** A test cuts a file of two frames at every byte. The library's stream reported a clean
end whenever the first frame had ended within its last read, which would have lost lines silently. Giving it the last byte
in a read of its own cures that.

**WARC and Parquet become JSON Lines** on the way in. That costs a second parse, and buys one set of rules and messages.
parquet-java's file reader cannot be loaded without Hadoop (1.17.1 fails in `ParquetReadOptions`), so we find the pages
ourselves and it decodes them.

## The whole path

One upload of that tick into a warm process, with syncs. The machine was badly overloaded (load about 75), so these are
upper bounds. The phases above add up to 132 ms for zstd.

| | 1 thread: CPU, wall | 8 threads: CPU, wall |
| --- | --- | --- |
| zstd | 240, 249 ms | 220, 97 ms |
| gzip | 360, 358 ms | 330, 203 ms |

## Many uploads

The first design bounded only the buffers that lines are parsed in. That is not enough: a file being written to HDFS holds
up to 4 MB until it is finished, and 1,200 of those do not fit. We saw this in the code, not in a crash. Now an upload is
gathered first, in memory or on local disk, and then waits for a turn, so a slow client holds no turn.

1,200 uploads of 7 MB at once, all under one id, were all answered with 200 by one server: on a local store with a 1 GiB
heap, and on a one-machine HDFS. The machine's load was over 100, so we do not report their times. Pages of 64 MiB, with
every byte escaped as six, were accepted in a 2 GiB heap.

## The inbox

A compressed file that is taken over must be unpacked from its start to reach a changed line. If it were cut into many
parts, each task of the run would do that. So such a file is one part, and a batch gets its parallelism from its files.
