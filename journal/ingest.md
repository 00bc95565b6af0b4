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
was our first choice (4abf101), but it took 28% longer and brought four jars. So we read the headers ourselves. The JDK's
`Inflater` did the rest, until [our own decoder](gzip.md) replaced it.

**zstd-jni accepts some cut files.** A test cuts a file of two frames at every byte. The library's stream reported a clean
end whenever the first frame had ended within its last read, which would have lost lines silently. Giving it the last byte
in a read of its own cures that.

**WARC and Parquet become JSON Lines** on the way in. That costs a second parse, and buys one set of rules and messages. (WARC [no longer does](warc-into-rows.md).)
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

## Nearer the floor

**Problem.** Uploads were half of a recrawl. A profile of one gave, in core-seconds for each GB of lines: unpacking zstd 0.66,
SHA-256 0.35, parsing 0.3, copies 0.3, writing 0.27, the socket 0.2, and digests and checksums 0.17. Only the first is a floor.
All figures below are from a very busy machine (load 30 to 220 on 32 cores), with old and new taking turns.

**Not storing an unchanged body: rejected on paper.** The acceptor would have to look up each key in some version, which on a
cluster is a remote read for each line. And a pending batch may change that key, so the version would have to be kept until the
batch is published: clean-up, backups and the model would all gain a rule on which "never lost" rests.

| step | result | kept |
| --- | --- | --- |
| Condense values by NH before SHA-256, as UMAC does | hashing from 16% of an upload to 3% | yes |
| Copy a string while checking it; no LZ4 for a part's index; 32 KB reads from the socket | with the last step, 4.2 to 3.4 core-seconds for 1 GB, and 124 to 113 ms for 21 MB in 8 files | yes |
| Read single blocks of local bodies, not every chunk that has a changed line | not timed alone | yes |
| Write bodies past the page cache (`O_DIRECT`), tried outside the product | 0.24 core-seconds for each GB against 0.31, but reading 2% back cost 0.48 against 0.26, and every wait was longer | no |
| Keep a zstd upload as it came, on a local disk | a whole tick 637 and 611 ms against 613 and 584 | no |
| Keep a short gzip or zstd upload as it came, on HDFS | for 120 uploads of 1.7 MB, the server 3.5 and 3.2 core-seconds against 5.9 and 4.7, while still warming up; the run's fetch 0.4 against 0.27 | 500c9d4 |

On a local disk, to unpack a second time costs more than to write four times the bytes. On HDFS the choice is between that and
compressing again, and the run had been reading nearly all the bodies anyway.

**The fingerprint** is now only as strong as NH: two versions of a page collide with a chance of at most 1 in 2^62, whoever wrote
them, as long as the store's secret is one. An author gets one try for each crawl, and cannot search offline.

**Reads during a burst.** 240 uploads at once on 4 cores took the p99 of reads to 280-550 ms, as up to 128 of them parsed at a
time. Now only as many do as there are threads: 180-280 ms, and the last upload is answered after 0.83 s in place of 0.74. What
is left seems to be hundreds of threads arriving at once; reads wait for the one thread that confirms the latest version.

**What is left on a cluster** is the cost of a file. For each of those uploads the DataNodes took 33 ms, the NameNodes 16 and the
server 27, of which parsing is about 6; much of the last two is still the compiler's. Uploads that arrive together could share
a file as they share a log entry. But a folder now belongs to one batch, and clean-up rests on that, so we did not try.
gzip is also left: the JDK's zlib takes four times as long as zstd.
