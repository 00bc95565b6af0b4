# Cheaper pages, with every byte kept

A noisy tick spent 3.8 of its 22 ns a byte on making a `String` and parsing it, 1.5 on JSON and on recognizing lines that never matched, and about 7 core-ms on each staged file.
Those figures, and the gains called "prototype" below, come from a prototype on saved pages. **We have not measured each change alone in the product.**

| change | why this way | gain alone |
| --- | --- | --- |
| the type `Utf8`, and one parser that reads it by the word | It is saved as a `String` is, so no store changes. It owns a copy: a view of the reader's buffer would save a `memcpy`, but a job could keep it | prototype: parsing 3.4 to 2.0 ns a byte |
| recognition is off while under a third of the lines equal their records | Counting its own hits fails: when off it learns nothing, and would never come back. Sampling needs a line's key or end, which is half its cost. The markers give the share for free. The third is an estimate | prototype: 9.4 to 7.6 core-seconds a GB, with the noise ignored |
| small files in one request, listed in the query | Plain concatenation breaks CSV headers and the names in errors. It has its own route, since an older server must refuse it whole. With ingest processes only 512 KiB go so, because several parse sooner than one | prototype: 0.93 of a tick of small pages |
| `serve` waits on a latch, and a lone server starts its roster's timer only when an ingest process reports | Each woke every second or so | 9 to 14, and 5, core-seconds a day, by thread |

## Together

These are core-seconds for a batch of 8,000 generated web pages' crawl, on 8 cores: the medians and ranges of three alternating runs. Four loads ran side by side on a quiet machine, and the tables had equal digests.
The new side also has the child process and the engine's lists, so the table shows their costs and gains too. No side ignored noise.

| load | `d0316ed3` | now | share | target |
| --- | --- | --- | --- | --- |
| a noisy tick of 2,000 pages | 4.73 (4.63 to 4.96) | 4.37 (4.35 to 4.64) | 0.92 | 0.85, missed |
| a realistic tick of 2,000 pages | 4.39 (4.24 to 4.45) | 4.19 (4.15 to 4.28) | 0.95 | |
| a noisy tick of 333 pages, after only 8 others | 1.00 (0.98 to 1.01) | 0.99 (0.90 to 1.01) | 0.99 | |
| a quiet recrawl | 5.54 (5.44 to 5.55) | 6.49 (6.24 to 6.80) | **1.17** | 1.05, missed |
| a build in a new JVM | 47.9 (46.9 to 60.5) | 49.8 (49.5 to 50.1) | 1.04 | |

The small tick's wait rose from 0.27 to 0.34 s, and peak memory by a tenth to a quarter. A recrawl parses few pages, so we suspect the copying of uploads to the child process, but have no profile of it.
In one round on a crowded machine, noisy ticks had a share of 1.05 and recrawls 1.15.

An idle server cost 25 to 32 core-seconds a day with its child, against 25 to 47, in three minutes on that machine. The target of 0.55 is missed. The child's watch on its heap takes 9 of them.

## What we left

- We expected JNA, which the client loads to look for a file's writers, to add 200 ms to a one-shot `submit`. It adds about 40 ms of 1,700 with the launcher's class archive, and 150 ms once in a JVM without it.
- We exempted arithmetic helpers from the heap checks in a job's loops, and took that back, since those checks were being removed.

## Later figures

[The work on ignoring noise](ignoring-noise.md#following-the-profile) also changed how every upload is read. These shares of `d0316ed3` are of `2b8266ade`, in three rounds on a quiet machine.

| load | shares | target |
| --- | --- | --- |
| a quiet recrawl, the second and third of a server | 1.24, 1.16, 1.02 | 1.05, missed |
| a warm build, twice a round | 0.88, 0.91; 0.87, 0.90; 0.89, 0.78 | 0.85, missed |
| a noisy tick, while the early cutoff was broken | 0.97, 1.05, 1.06 | 0.85, missed |

At `77dbccb46`, with the cutoff mended and [the two JVMs' own options](two-jvms.md), four pairs of servers ran side by side once. A noisy tick had shares of 0.91, 0.87, 0.90 and 0.91, a recrawl 1.07, 1.08, 1.09 and 1.00, and a build in a new JVM 0.76 to 0.83. So the first two still miss their targets.

A recrawl is 40% gunzip, and parses few pages. What it pays beyond the old server is the copy of each upload to the child, and a second JVM's compilers. A warm build spends 17% in zstd, and 9% each in gunzip and the parser.

The child's watch on its heap now sleeps until a collection. In one idle minute on a crowded machine, the threads of both JVMs used 19 core-seconds a day against 29, or 11 against 19 without the compilers. That still misses 0.55. Most of the rest is the JVMs' own timers.
