# One redesign

In one round the engine had doubled. The run knew each operator by name, one changed page ran through the code of quarantine, rollback and costly maps, and most new defects lay in those seams.
Iteration and connectors come next, and we did not want to build them on that. We worked in four steps, each with a page of its own:

1. [Delete and merge](redesign-deleting.md).
2. [A core with plug-in points](redesign-core.md): operators and coordinators, plan rules, the input's store, and phases around a run.
3. [Modules](redesign-modules.md) that let the compiler hold those boundaries.
4. The field's words. [The index](renamed-words.md) has the table.

[The tests' time](test-time.md) was cut beforehand.

## How we knew that nothing changed

A script continued three stores of the old code with the old and with the new: `webindex` on synthetic and on web pages, and `orders` with a hot key, through a quarantine, a rollback and a full run.
It compared the digest of every saved set, every step's signature, the job's identity and each run's mode. We ran it before each group of commits to the engine's modules, though not at every single commit.
Independent reviews then tried each part against the old code. They found no wrong answer and two regressions, both fixed: a job that used one costly map twice was rebuilt further than it needed, and `explain` failed under a leader of the older release.

## Before and after

Lines of main code, from `qa/benchmarks/code-size`. Levels are the longest chain of imports among a module's packages. Before is `b0270fb6`, where the redesign began.

| module | lines before | after | files before | after | levels before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `api` | 2,957 | 3,051 | 43 | 43 | 4 | 4 |
| `errors` |  | 308 |  | 9 |  | 1 |
| `zset` |  | 2,249 |  | 25 |  | 2 |
| `protocol` |  | 860 |  | 22 |  | 1 |
| `store` | 11,671 | 8,723 | 148 | 86 | 9 | 6 |
| `store-hdfs` | 1,688 | 1,694 | 17 | 17 | 1 | 1 |
| `engine` | 37,062 | 23,020 | 424 | 238 | 17 | 10 |
| `formats` |  | 7,068 |  | 77 |  | 6 |
| `lifecycle` |  | 8,217 |  | 65 |  | 4 |
| `spark` | 6,139 | 6,358 | 84 | 84 | 5 | 5 |
| `spark-shuffle` | 2,784 | 2,803 | 40 | 40 | 3 | 3 |
| `spark-standalone` | 234 | 234 | 4 | 4 | 1 | 1 |
| `spark-yarn` | 99 | 99 | 2 | 2 | 1 | 1 |
| `client` | 1,011 | 1,319 | 15 | 18 | 1 | 1 |
| `server` | 5,212 | 5,540 | 67 | 66 | 4 | 4 |
| `launcher` | 3,758 | 3,774 | 53 | 53 | 6 | 6 |
| `cli` | 4,338 | 3,841 | 80 | 76 | 5 | 5 |
| `testkit` | 1,275 | 1,277 | 16 | 16 | 2 | 2 |
| **the product** | **78,228** | **80,435** | 993 | 941 | | |

One changed page ran 346 source files, and now runs 269 (`qa/benchmarks/main-path`); the aim was 270. It ran 6,438 lines, and now runs 6,431.
So nearly all of that gain is [small classes nested in their owners](redesign-modules.md#fewer-larger-files), and little of it is work avoided. With the types that were added next, it runs 270 files.

**We expected the product to shrink by 8%, and it grew by 3%.** Deleting two speed paths and a cache saved about 1,100 lines. Merging what looked like copies saved nothing, since the copies differed more than we had thought.
Each boundary of step two cost 100 to 550 lines, and comments in whole sentences are longer. What did shrink is what one must read to understand a run: without the formats and the phases `engine` is 38% smaller, and has 10 levels where it had 17.

## What it costs

[We measured the loads before and after](redesign-costs.md) against a limit of 1.1 times the old cost: days, ticks, recrawls and a changed job were within 1.06, and builds within 1.10.
The two storms exceeded the limit at first (1.19 synthetic, 1.15 web) and met it with more samples (1.03 and 1.01); `auto`'s choice of mode probably explains the web storm's first figure, but the synthetic storm's remains unexplained.

## The test by a newcomer

Someone who had not seen the code then added [semi and anti joins](semi-joins.md). They touched nothing in the run or in `lifecycle`, and the audit, signatures and backfill worked the first time.
But a new operator gets no handling of hot keys. To reuse the join's, they had to edit five of its classes.

## What is not as clean as we wanted

- Three phases are entered without certain work: the check for drift, the saving of signatures, and automatic quarantine under its policy ([why](redesign-core.md#one-interface-for-all-phases)).
- A state lists its blob files, so `engine.state` still knows that they exist. Ingest and deployment know schema versions, which they write.
- `FileIO` and `CommitLog` are apart, but uploads, clean-up and exports still rename files through `Storage`. A store on S3 needs more than a new log.
- Three loops still hedge a slow request, in the shuffle and in HDFS reads and writes, and leases still have several types. We did not try to merge them.
- Nesting small classes left two circles of imports between files: four files in `engine.run`, and `BatchLog` with `GroupCommitter`.
