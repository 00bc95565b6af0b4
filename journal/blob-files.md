# Record bodies in blob files

## The problem

In 0.1 a kept record was one row of a sorted set, body and all. When a page of 100 KB changed, the run read the old body, wrote it
again as its own retraction, and wrote the new one. Compaction then decompressed and compressed all three, several times over.
A profile on pages saved from the open web put 44% of a day's CPU time there, and 60% of a *noisy tick*, in which every page
has a new invisible token and almost no output changes.

The known remedy is key-value separation, as in WiscKey and RocksDB's blob files: the row holds a pointer, and the body is written once
to a file of its own. [The store's page](../docs/internals/store.md#blob-files) describes the result. This page has the measurements and the choices. Since then, a body that has changed little is kept as [a difference](body-differences.md).

## Web pages, against 0.1

The crawl is 6,500 edited copies of saved pages (1 GB), followed by 20 days and 30 noisy ticks. Each server had 2 cores of a very busy
machine and started cold. All rounds gave the same digests, and `verify` passed after each. Every round's mean is shown.

| | 0.1 | blob files | share of 0.1 |
| --- | --- | --- | --- |
| build, core-seconds | 45, 53, 46 | 60, 56 | no gain; see below |
| day, core-seconds | 1.61, 1.61, 1.59 | 1.14, 1.11 | 0.70 |
| noisy tick, core-seconds | 1.20, 1.12, 1.14 | 0.61, 0.62 | 0.53 |
| MB read and written in a day | 162 and 80 | 85 and 33 | |
| MB read and written in a noisy tick | 147 and 96 | 43 and 33 | |
| disk at the end, 48 versions kept | 3.8 GB | 1.5 GB | 0.38 |

We had aimed at 0.7 for the build, 0.6 for the day and 0.45 for the noisy tick, and **blob files alone reach none of these**.
A profile says why. Writing and reading bodies is now 6% of a day and 7% of a noisy tick, and most of that is one pass of zstd.
All compaction is 5% and 4%. Of a noisy tick, extraction is 28%, the upload 16% and the JIT compiler 11%.

It was a wrong guess that a build would gain. It always compressed each body once, which takes about 5% of it either way. Builds varied too much to
say whether it lost: the new ones above were dearer, but of two that ran at the same time under the profiler the new one took 39 core-seconds
and the old one 47, with much the same shares. A fifth to a quarter of so small a build is the JIT compiler.

## Small records

A body of 2 KB compresses badly alone. We tried three ways on 200,000 synthetic pages, with 30 days and then 24 ticks, compaction included.
Commit `9567438` has all three: `-Ddf.least=8192` keeps such bodies inline, and a huge `Thresholds.Blobs.sampleBytes` turns the dictionary off,
which is the design of commit `744753a`.

| | inline | blob files | blob files with a dictionary |
| --- | --- | --- | --- |
| build, core-seconds | 45, 41 | 50 | 42, 46 |
| day, core-seconds | 2.11, 2.01 | 1.98 | 1.96, 1.89 |
| tick, core-seconds | 0.29, 0.26 | 0.29 | 0.26, 0.27 |
| MB of kept input that the build wrote | 167 | 232 | 160 |
| MB read and written in a day | 373 and 107 | 315 and 87 | 316 and 88 |
| disk after the days, all versions kept | 3.41 GB | 2.86 GB | 2.84 GB |

**The dictionary stays.** Against inline bodies it saves 6% of a day, which is less than the 16% of an early prototype that had no clean-up, and 17% of the disk.
Builds and ticks differ by no more than the noise. Without it, kept input starts 39% larger than inline.

It has three costs. Every small body of an input depends on one file, so that file holds the dictionary twice. It is never trained
again while a blob file uses it, which lets compaction copy bodies without decompressing them, but an input whose content drifts
will lose the gain. And it keeps fragments of the sampled records after they are deleted. A full run on request [now replaces it](bugs/deleted-records-stay-in-the-dictionary-for-good.md).

Bodies under 1 KiB stay inline, where a pointer of 48 bytes and a read of its own would weigh too much. We did not tune that size.

## A change that alters no output

0.1 already [skipped the old record's map](retraction.md#not-mapping-the-old-record-at-all) when the new record's rows had the saved hash,
but it still read the old body, to retract it and to take its hash for the audit. That hash is now in the pointer. So the run maps one record,
writes one body, and retracts a row of key, fingerprint and pointer. `BlobsTest` shows it by destroying the old bodies first, and counting the calls of the map.

The body is still written once more before that, in the upload, which must be durable before the batch is acknowledged. Pointing into
the upload would avoid the second write, but on a local disk uploads are not compressed, and they are not in the order of their keys. We did not build it.

## Choices made for safety, not measured

- **A version counts the live bodies of each blob file,** with a digest of the pointers to them, and lets the file go only when both are zero.
  Clean-up, pins and backups then need no new rule, since they already keep the files that a version names. A miscount fails the audit and loses no body.
  `model/blobs.pml` checks the protocol.
- **A rollback copies bodies** from the earlier version and does not point to them, because no version may name a file that the one before it has dropped.
- **A pointer is sealed with the record's fingerprint.** At first a constant mark alone told it from an inline body, and a new record that ended in the mark was never kept
  inline. That did not protect the records that 0.1 had already stored. The seal costs 8 bytes a row, and the numbers above were measured without it.
- **A quarantined record has its body inline,** so that a few such records do not keep large files alive.
- **The logs' format is raised to 2.** Otherwise the clean-up of 0.1 would take blob files for garbage. We kept a 0.1 server running while this release published
  in its store. It then refused to clean, run, accept and pin, and every file of kept input was unchanged.

## Large records skip the exchange

A profile of a web build (22,000 generated pages, 3.5 GB) had a fifth of its samples in moving bodies from the batch to the maps:
`Fetch` read each one, copied it into a sort buffer and spilled it to disk, and the map task read it again. On a local disk a batch's bodies are not
compressed, and one of 100 KB costs a single read. So for parts whose records average 16 KiB or more, the sieve now sends the map task a reference, and
there is no fetch stage. After that change the profile shows under 2% for reading the bodies.

At first a small record could share a block with the large one after it, and every read of a small one then read that too. An independent review built from a batch of 160 MB
in which each record of 800 KB followed 45 tiny ones, and the run read 3.7 GB. Now a large record starts a block of its own, and the run reads 183 MB.

On HDFS the bodies still go through the exchange. There, reading in place would be a remote call for each record, and we have not measured that.
