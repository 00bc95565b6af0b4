# The first version that does the main job from start to finish

Commit `fd6da7e` runs `webindex` from first crawl to ticks, on one machine and on a cluster, and has `benchmarks/run`. Later
commits are compared with it.

One virtual machine of 8 cores, a million pages, one round (`benchmarks/run --rounds 1 --loads tickx40,dayx3,recrawl`):

| load | wall, s (median) | core-s (mean) | the Spark rerun's over ours |
| --- | --- | --- | --- |
| build | 35.1 | 246 | 0.65 |
| tick | 0.122 | 0.71 | 226 |
| day | 1.19 | 8.3 | 19.4 |
| recrawl | 2.41 | 15.8 | 10.2 |
| Spark rerun | 23.4 | 161 | 1 |

Eight virtual machines (3 of 4 cores for control, 5 workers of 1 core and 4 GiB), 4 million pages, 2,000 partitions:
a full run took 396 s. Twelve ticks of 25 uploads were each visible in 4.6 to 7.6 s (p99), for 18 to 42
core-seconds, and `verify` found the last version equal to a run from scratch.

## What the first real machines showed

- **The build never ended.** Spark's idle timer is not reset by the bytes of a streamed block, so a timeout of 4 s, chosen to
  notice frozen workers, killed every fetch that took longer, and the map stage ran again for ever. No test on one machine had
  a fetch that slow. The figures above are with a timeout of 90 s.
- **Every tick made two runs:** one for the first upload to arrive, and one for the other 24, which waited for it.
- **Fetching 330 changed pages took 0.6 s,** longer than mapping them: each was a read of its own from HDFS.
- **The disks were 97% full** at the height of the build.
