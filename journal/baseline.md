# A Spark baseline that is hard to beat

**Problem.** Every ratio that we publish has the Spark rerun on top, so a weak one flatters us.

The first version wrote everything but the term counts in SQL. It cost 336 and 349 core-seconds for a million pages, and
extraction was only 18% of its task samples. The processor time of each stage, on 500,000 pages, showed why:

| step | core-seconds before | after |
| --- | --- | --- |
| The term reducer ran twice. Its input was written with `WITH`, and a later query did not find its result in the cache. Without `WITH` it does. | 61 | 29 |
| Top links, scores and referring domains had their own passes and a window's sort. They now ride on the rows that already go to each domain's reducer, whose cost is in the line above. | 17 | 0 |
| Parquet tried a dictionary for the `term` column. | 25 | 15 |

The first two together took the whole run from 247 to 163 core-seconds, with the same digests. The third changed it
by less than the noise. All this was on a very busy machine (load 45 to 80 on 32 cores):
read the steps as proportions.

**A wrong guess.** We expected the rerun to cost about twice its extraction. That held while extraction was slow.
[Halving it](extraction.md) left the rest as it was.

**Not tried.** Keeping the cache off the heap, though collections paused the first version for about 4 s in each run.

## A second look

**Problem.** The rerun still cost four to five times its extraction, where twice would show it to be strong. So we profiled it
again, on 500,000 pages and 4 cores.

| step | result | kept |
| --- | --- | --- |
| Count terms as UTF-8 bytes in a table of our own, not as strings in a `HashMap` | the reducer from 11.7% of the profile to 5.9% | yes |
| Sort the reducer's input by one hash, which Spark does by radix | sorting from 4.8% to 4.4% of a smaller whole | yes |
| No first-level map in the aggregation of `pages`, whose keys seldom repeat | 6.2% before, 6.7% of the smaller whole | yes |
| [Faster extraction](extraction.md#without-jsoup-where-a-page-is-tidy), which both sides get | from 18.6% to 14.7% | yes |
| A second run to warm up | the third run cost 54 and 56 core-seconds, the second 60 and 61 | yes |
| Shuffles not compressed | 55 against 54, and 70% more written | no |

Together they took the timed run from 83 core-seconds to 56 (one run after the other, on a busy machine; the old code's third
run cost 72). The digests are the same. **Every ratio against Spark is a third worse for it.**

**What the rest is.** It is now about seven times its extraction, and twice is out of reach:

| share | of the run |
| --- | --- |
| 17% | extraction, and making its rows |
| 18% | Parquet: writing 29 million rows, and reading the crawl |
| 16% | shuffles and their sort |
| 14% | Spark's conversions between rows and objects, its cache, and exploding arrays |
| 13% | the two aggregations |
| 11% | the compiler and the collector |
| 11% | all else, none of it above 1% |

"Twice" came from a reference of 243 core-seconds for a million pages, with 128 for plain jsoup, so 115 for all the rest. Ours is
about 110 with extraction included, though not on the same machine. That rest hardly depends on how pages are parsed.
