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
