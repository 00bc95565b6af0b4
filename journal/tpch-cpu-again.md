# TPC-H's CPU time, again

A refresh of `qa/benchmarks/run tpch` cost [1.26 to 1.41 of `d0316ed3`](waits-of-two-jvms.md) in 0.4.0, and the target is 1.1. **It is still missed: 1.23 to 1.25, for a wait of 0.51 to 0.56.** The fixes since 0.4.0 added nothing.

| the first 20 refreshes, two rounds | core-seconds | share | wait, s | share |
| --- | --- | --- | --- | --- |
| `d0316ed3` | 0.711, 0.889 | | 0.627, 0.712 | |
| 0.4.0 | 0.872, 1.101 | 1.23, 1.24 | 0.341, 0.401 | 0.54, 0.56 |
| `64199be5e` | 0.880, 1.092 | 1.24, 1.23 | 0.327, 0.402 | 0.52, 0.56 |
| now | 0.871, 1.115 | 1.23, 1.25 | 0.322, 0.401 | 0.51, 0.56 |

The servers shared 4 cores of a busy machine, with heaps of 2.5 GB, and DuckDB agreed with every version.

**A wrong lead.** One after the other, `64199be5e` first cost 1.29 of 0.4.0. But every stage was dearer by that same factor, with the same bytes and tasks: the host had slowed. The command's servers now take each load in turn.

**What it paid for** is four shards instead of one, and the tasks' own process. The tasks read and write the same bytes as before, and their CPU time rose by a tenth. The rest is cold code in two JVMs: the parent has a quarter of the samples, and half of those are its compilers.

**What could win it back.** Lookups are half of the child's time. A third of those is zstd on blocks of 16 KiB, of which a lookup wants one short record.
[Smaller blocks](narrow-rows.md) have been tried: they saved 5% of a refresh, for 9% more disk. One shard would meet the target, and double the wait. We changed neither.
