# Speed on one machine

**Problem.** At [fd6da7e](baseline-commit.md) a build cost 1.53 Spark reruns, against a limit of 1.5, and a day a 19.4th of
one, against a 20th. Figures are core-seconds for a million pages in one process, one run each, on noisy machines. Only
variants on one line compare, and a few percent is noise.

| step | result | kept |
| --- | --- | --- |
| Sort in buckets that fit the cache | build 341 to 289 with a buffer of 64 MB; 257 with 16 MB, 276 with 128 MB | 8a24cd0 |
| Remember 32,000 recent rows, not 8,000 | no better | no |
| Compare and copy short rows a word at a time, by hand | no gain | no |
| Read a chunk at a time in a pass over a segment | not timed alone | 2af763a |
| Skip a record whose output is unchanged | see [the switch](switch.md) | 98f20ca |
| One word for each node of a merge, exchanged without a branch | from 13.4% of a build's profile to 10.9% | 4b90dfc |
| Blocks of 16 KB for kept input, not 32 (unpacking was 6.5% of a day) | with the last step: build 313 to 307, day 12.4 to 11.9; input 4.5% bigger | d342201 |
| A lane for each 512 KB, not 2 MB, so that a day fills 32 cores | not timed alone | da37e2f |
| Transparent huge pages | build 337 to 325; with early tenuring too, 307 to 316 | no |
| Heap for blocks between stages: a 16th, a third, or all of the tasks' share | build 304, 307, 299 | no change |
| `-XX:UseAVX=2`; deeper inlining | build 299 to 308, both | no |

**A wrong guess.** Writing to fresh pages of the page cache was 16% of a build, so we expected more blocks on the heap to
help. The collector then copies them instead: its pauses went from 1.4 s to 3.5 s.

**The outcome** is in [the benchmarks](earlier-benchmarks.md#results). The build now meets its limit. The day does not, and is
no cheaper than it was: it writes 298 MB where it wrote 243, probably for the merges that were retuned meanwhile. Its profile
is flat: maps 25%, lookups 22%, merges 11%, sorting and sending 8%. Its lookups read 1.5 GB, of a store of 2.8.
