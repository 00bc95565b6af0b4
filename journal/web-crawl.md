# A web crawl, a rerun on DuckDB, and a fair comparison with 0.1

**Problem.** All figures of 0.1 came from tidy pages of 2 KB, and from one rival, Spark. On pages saved from the open web, an independent review found
that a refresh saves much less, and that DuckDB reruns the job more cheaply than Spark. So the benchmark needed both.

All measurements here are from 4 cores of a busy virtual machine (AMD EPYC), and mostly single runs. Read them as proportions.

## Pages like those of the open web

Saved pages are the most faithful, but we may not distribute them, and a crawl made of copies repeats itself. Generated pages run anywhere and at any size,
but have only the features that we thought of. So there are both: `generate --profile web`, and `benchmarks/run --html FOLDER` to check it against.

The generator's constants were fitted to saved news articles, blogs and shops in several languages. This compares all 1,343 of those with
1,311 generated pages of a new seed. It shows how good the fit is, and is no test on other pages.

| | saved | generated |
| --- | --- | --- |
| KB a page: p10, median, mean, p90, p99 | 33, 99, 154, 309, 1,003 | 48, 108, 158, 295, 995 |
| bytes in scripts, in styles, and of visible text | 25%, 18%, 7.0% | 25%, 22%, 7.3% |
| gzip's ratio, page by page | 5.2 | 5.3 |
| elements a page: median, mean | 698, 820 | 600, 783 |
| words a page: median, mean | 1,124, 1,519 | 1,417, 1,883 |
| different terms a page: median, mean, p99 | 527, 617, 2,322 | 545, 646, 2,551 |
| indexed links a page: median, mean, p99 | 72, 96, 467 | 77, 97, 399 |
| links that are external | 16% | 18% |
| untidy pages, which go to jsoup; their share of the bytes | 60%; 67% | 61%; 60% |
| extraction, core-seconds a GB, warm | 8.2 | 7.2 |

The generated pages have too few small ones and a quarter too many words, and cost 12% less to extract. Their scripts and styles come from 15 patterns, so a
compression dictionary shared between pages would probably gain more than on real ones. Copies of saved pages would flatter it too.

**Invisible tokens could not be calibrated,** since we have only one fetch of each saved page. Every generated page has one token in its head. A tick
changes almost none of them and a noisy tick all, so the two bracket a real crawl. Real pages may differ in several places at each fetch.

## What the hand-written HTML reader saves

[Our reader](extraction.md#without-jsoup-where-a-page-is-tidy) handles tidy pages, and hands all others to jsoup, which wastes what it had read of them.
It takes 98% of documentation pages, but only 40% of the saved ones.

| core-seconds a GB, on one warm thread | jsoup alone | our reader, then jsoup | saving (range over the passes) |
| --- | --- | --- | --- |
| saved pages, 21 passes in 3 JVMs | 7.1 | 5.7 | 19% (13% to 28%) |
| saved pages, by the independent review, on an Intel Xeon | 8.0 | 6.9 | 14% |
| generated web pages, 7 passes | 6.8 | 5.0 | 26% (12% to 30%) |

So on the open web it saves 14% to 19% of parsing. We did not grow it. Pages are untidy for many different reasons, each rule must be shown to equal
jsoup's, and the reruns would gain as much as we would. Later, the profile of a build on saved pages [changed that decision](real-page-builds.md).

## The rerun on DuckDB

DuckDB runs in the benchmark's JVM, and calls our extractor as a Java function. In `fed9333` all the rest was plain SQL. In `2b4e900` each domain's terms
are counted by the same hand-written table as on Spark. All variants gave the same digests on the same crawl.

| core-seconds of warm runs | plain SQL | terms counted by hand | Spark |
| --- | --- | --- | --- |
| a million small pages, the two DuckDB variants side by side | 123 | **91** | |
| 150,000 small pages | 16.5 to 17.7 | 13.3 to 17.4 | 24 to 30 |
| 22,000 web pages | | **47** | 60 |
| 4,000 web pages | 8.7 to 10.4 | 8.0 to 10.8 | 20 to 22 |

Counting by hand saves a quarter on a million small pages, and nothing that we could measure on the smaller crawls. We kept it, because the cheapest rival is
the honest one. Storing the 4,000 web pages without compression gained nothing either (9.6 to 10.2). DuckDB's own memory is not limited by `--heap`:
it peaked at 11 GB on the million pages.

## What a review of the measuring found

- **Clean-up was not counted.** A server cleans up a second after a run, unless another run has begun. The meter stopped after 0.3 s of quiet, so ticks followed
  each other too fast for clean-up to run. Work moved into clean-up would have looked free. The meter now waits, and each measurement starts where the last one ended.
  With both meters side by side on 30,000 pages, a tick of 0.1 cost 0.115 core-seconds by the old one and 0.154 by the new, and its store peaked at 136 MB and 94.
  So figures from before this change are a little too low, and `--against` measures 0.1 afresh.
- **Spark ran out of memory on the full web crawl,** since each task read 4,096 pages at a time. It now reads 128.
- **Only our server asked for huge pages.** Now the reruns do too.
- **With a rerun to compare with, `verify` was skipped,** and our side's answer was only the digests that it reported itself. It now always runs on our side.
- **The first 12 ticks were missing from the comparison,** though compaction left over from the days would fall on them.

To see that a wrong answer fails the benchmark, we gave it a checkout that adds 1 to the weights on pages with exactly 17 links. It failed, both
against our server and against DuckDB. The same fault on pages with 37 links passed, because that crawl of 3,000 pages had none: the checks cover only what the data holds.

## The generated crawls in figures

One core writes an 800,000-page share of 200 million in about 24 s as `zst` or 35 s as `gz`, on AMD EPYC, in a heap of 64 MB. From Java, start at `dev.deltaforge.corpus.Corpus`.

A million small pages with seed 1:

| | |
| --- | --- |
| a page | 1,873 characters, 152 words, 10.1 links; the largest has 61,000 characters |
| sites | 25,000 crawled, and as many that are only linked to; the largest has 68,000 pages |
| `inlinks` | 10.1 million rows, 48% of them external |
| `pages` | 2.4 million rows, 62% of them never crawled |
| `domain_terms` | 42.4 million rows, from a vocabulary of 100,000 words |
| the giant domain | 150,700 external inlinks |

`--profile web --pages 22000` writes a first crawl of 3.5 GB, with the same sites and loads. A page has about 100 KB in the median and 160 KB on average, of which 7% is text.
It has about 100 links, and three pages in five have untidy markup. A token in its head, and up to 12 more of 8 to 64 letters that are scattered over its tags, are new whenever it changes.

The benchmark can also use real pages: `qa/benchmarks/run --html FOLDER` makes each page a copy of one of the `.html` files under the folder, moved to its own
site and given such tokens too. An edit adds or replaces a paragraph or a link at the end of the body, and a rewrite makes the page a copy of another file.
