# A kept version costs its changed bytes

## The problem

A live page differs at every fetch in tokens that no reader sees. A crawler that refetches each page once a day, in 48 ticks, therefore replaces every body once a day.
With 48 kept versions, `e80d6dd2` then held four times the live bodies: yesterday's, today's, and the copies that compaction had made of bodies shortly before they died.
At usual prices that disk cost more than all the CPU time.

## Two designs

- **Patient compaction** leaves a blob file alone for 64 versions, so that it can die by itself. Commit `62ce20ac` has it.
- **Differences** keep a new body as edits to an earlier whole body of its key. [The store's page](../docs/internals/store.md#blob-files) describes them.

Each variant had a server of its own on one busy machine, with 48 kept versions. They took turns on the same batches, cleaned up after each, and had to give the same digests in every version.
Each page has 3 to 12 scattered tokens of changing length. The figures are means of the second and third day, from one round. Bytes written include the uploads, which are about 900 MB a day for the saved pages and 650 for the generated ones.

| | | `e80d6dd2` | patient | **differences** | both |
| --- | --- | --- | --- | --- | --- |
| 6,000 copies of saved pages, 2% changing visibly | mean MB on disk | 907 | 536 | **331** | 324 |
| | core-seconds a day | 22.3 | 22.0 | **20.5** | 20.5 |
| | MB written a day | 1,503 | 1,130 | **966** | 959 |
| 4,000 generated web pages, 10% changing visibly | mean MB on disk | 611 | 350 | **207** | 207 |
| | core-seconds a day | 18.0 | 17.9 | **16.8** | 16.8 |
| | MB written a day | 1,070 | 802 | **685** | 686 |
| lines added, net | | | 6 | about 290 | |

**Differences stay:** they take 0.36 and 0.34 of the disk, and 0.92 and 0.94 of the CPU time. The first store had 278 MB when it was fresh, so little is left to gain.
CPU time cannot fall much further this way, because most of a noisy tick is reading the upload and mapping each page.

**Patience goes.** Beside differences it saves 2%. And its six lines are too few: with `--keep 2` it would hold dead files for 64 versions, so it would have to know what is kept.
It does help where differences do not, as the next table shows, and is the thing to build if such pages turn out to be common.

## Where a difference lies

We expected to write differences to blob files, with a second count in each version for the bases. But a row would then need two files, compaction would have to move two bodies, and every tick would leave one more tiny file.

Instead the difference lies in the row, and the row points to the base. So a row still needs exactly one body, and is counted against one file, as before.
Neither the saved state, nor clean-up, backups or the audit had to change, and a chain cannot even be expressed. We did not build the other layout.

The price is that a row is written again when it is retracted and by every merge, and kept versions hold those copies. They took about ten times the live differences. That is why a difference may have only an eighth of its base's size on disk.
We added more tokens to 1,500 generated pages, and took the mean MB on disk of the third day:

| further tokens a page, of about 55 bytes | `e80d6dd2` | patient | differences | both |
| --- | --- | --- | --- | --- |
| 40, so that a difference is near its limit | 262 | 128 | 144 | |
| 120, so that most bodies stay whole | 294 | 139 | 262 | 161 |

In the second case the attempts that fail cost 3 to 5% of a day's CPU time.

## How a difference is found

600 pairs of saved pages, of 147 KB on average, on one thread:

| | µs a page | bytes a page |
| --- | --- | --- |
| compress the page alone, with zstd level 1 | 300 to 370 | 30,292 |
| unpack the base, which each of the following needs | 90 to 110 | |
| zstd level 1 with the base as its dictionary | 300 to 370 | 13,231 |
| zstd level 3 with the base as its dictionary | 410 to 440 | 536 |
| **greedy copy and insert,** and applying the result to check it | 58 | 434 |

zstd would have saved a hundred lines, but with it a difference costs more than compressing the whole page. The greedy search costs half as much, with the base unpacked. It needs no compression of its own, since the row's block is compressed.

Bodies now live longer, so we also tried higher levels for them. Level 3 saves 5% of the bodies for 40% more time, and level 5 saves 10% for over three times the time. Every build would pay that, so they stay at level 1.

## Thirty days

1,000 generated pages had 20 noisy days with 10% changing visibly, and then 10 days of ticks without noise. `verify` passed at the end.

| mean MB on disk on day | 2 | 5 | 10 | 15 | 20 | 22 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `e80d6dd2` | 154 | 168 | 167 | 160 | 161 | 62 | 56 | 61 |
| differences | 54 | 62 | 68 | 71 | 77 | 72 | 72 | 72 |

The disk grows as pages are rewritten or deleted, since their dead bases stay until half of a file is dead. That limit is the one that every load has.
An independent review kept the noise going for 60 days, and read the disk at the end of each. The store had 43 MB when fresh and 57 on day 2, and from day 16 to day 60 it stayed between 73 and 90. Its input files levelled off at about 1,000, and `verify` passed.
Once the noise stops, this store is a fifth larger than that of `e80d6dd2`, whose files the noise had renewed every day, and its ticks cost about a fifth more CPU time. Patience did not change that.

There are two causes. Dead bases stay in the blob files, and over 500 files stay in use where `e80d6dd2` has about 200, which every commit and clean-up must go through.
We repeated the 30 days at `cf5c3d0d`, on a disk in memory, with other values in `Thresholds.Blobs`. The last column is one round of 40 `day` loads on 4,000 web pages, on a busy machine.

| days 21 to 30, as shares of `e80d6dd2` | disk | CPU time | 40 `day` loads: mean MB; core-seconds each |
| --- | --- | --- | --- |
| as it is, two rounds | 1.24, 1.22 | 1.15, 1.09 | 213; 0.56 |
| empty a file when a quarter of it is dead, not half | 1.04 | 1.14 | 214; 0.67 |
| join 8 small files, not 32 | 1.18 | 1.07 | 225; 0.63 |
| both | 0.98 | 1.05 | not measured |

Both together cure this case, but **we left the values alone.** The first copies three bytes to free one, where we now copy one, and each made the ordinary load cost over a tenth more in its one round.
Pages that stay whole under noise would also be copied more often just before they die. So the miss stands until those loads have been measured with both values.

## Other loads

Shares of `e80d6dd2`, from one round of 12 batches each:

| | day | tick | storm of 25% |
| --- | --- | --- | --- |
| 4,000 web pages: core-seconds; mean disk | 0.94; 0.95 | 1.08; 0.91 | 0.99; 0.55 |
| 100,000 small pages | 1.03; 1.00 | 0.94; 1.00 | 1.02; 0.99 |

The ticks took under 3 core-seconds in all, so we also ran 480 of them on 2,000 web pages. They cost 1.00 of the CPU time, and on the last two days 0.92 of the disk.
A visible edit needs the old body anyway, to retract its rows, and the base is unpacked once for both uses. Most small pages are below the 4 KiB from which a base is read.

## On HDFS

An invisible change now costs a read of its base, and saves writing a body to three replicas. We ran one noisy day of 2,400 web pages on a cluster of three workers, all on one busy machine, first with differences and then with `e80d6dd2`.
In the day's second half all processes together took 62 core-seconds with either, and the 24 runs took 17 s against 16. In the first half, with colder JVMs, it was 78 core-seconds against 72.
The cluster's folder had a mean of 469 MB against 1,048 in the second half. That state was small and there was no real network, so **we have not measured bases on remote or spinning disks,** where each changed record costs one more seek.

## Choices made for safety

- **A damaged base does not stop a run.** An invisible change used to replace a damaged body without reading it, and it still replaces it.
- **The row has its own checksum of the base.** The one in the blob file covers the fingerprint of the base's record, which the new row no longer has.
- **A base has at most 4 MiB, and so has the new body,** since a task holds both, the index and the rebuilt body at once.
- **The model** lets a row become a difference, and finds a lost body if such rows are not counted, or if a base is taken from an older version.
