# A search for lines to delete

[The redesign](redesign.md) left the product about 2,000 lines larger, so we searched it for dead code, repeats, and speed paths that gain under 5%. **We found only 115 lines.** To get much smaller, it would have to lose a feature or a measured gain.

| kind | how we looked | what went | main lines |
| --- | --- | --- | --- |
| dead code | A scan of the bytecode with ASM: methods that no entry point reaches, fields that are never read, and unused parameters. Constants and classes were counted in the source. | three methods that nothing called, five that only tests did, and a field with its parameter | 42 |
| repeats | Runs of four or more equal lines, equal method bodies, equal long statements and messages, and static helpers with one name | a second way to find a job's input by its name | 12 |
| speed paths | The gains that this journal records | the two below | 61 |
| dependencies | Each module's imports against its pom | `launcher` no longer depends on `store` | 0 |

No class and no threshold was unused.

## Two speed paths went

We did not time either again. The figures are those that were recorded when they were added.

- **[A lookup that starts from what it shares with the last one](cost-of-a-day.md#what-we-kept)** saved about half a percent of a day. It took 58 lines, and two fields that every move of a cursor had to keep true.
- **[One comparison for both reasons to skip a row](tick-cost.md#what-we-kept)** saved 7 ms of a tick's 922. The plain conditions are three lines shorter, and need no explanation.

## What we left

- **Overloads and counters that only tests use,** such as `Store.clean(int)`, `JobCode.of(identity, job)` and `BlockCache.usedBytes`. Each has only a few lines, which would move to the tests.
- **One factory for daemon threads.** We built it, and it saved 29 lines. But one changed page then ran 269 source files, with the factory among them, and the limit is 270. A shared function for CRC-32C would add another file, to save about 20 lines.
- **Operators that look alike.** What they share is their short answers to `Operator`'s questions, which a base class would only hide.
- **Two rules about compression:** [blocks of short rows must halve](cost-of-a-day.md#what-we-kept), and [LZ4 for kept input that holds a retraction](shortlists.md). Each saves 3 to 4% of a day, but removing them would change the bytes that runs write.
- **[The merge that decides by one word](speed.md).** It saved 2.5% of a build's profile, for 18 lines. Its share of the other loads was never measured.

## A second search, before 0.4.0

The product had 186,477 lines, and was to have at most 185,000. We wanted 2,000 fewer, with the same behaviour and speed. **We found about 760, so that target is missed.**

| kind | how we looked | what went | main lines |
| --- | --- | --- | --- |
| overloads | javac's syntax trees: methods that only fill in a default, with at most two callers in the product | about 45 | about 180 |
| checks of usage | `if` and `throw` where `Usage.require` exists, unless the message is costly or unsafe to build first | about 70 | about 140 |
| code that no command reaches | the scan of the bytecode, from the product's entry points alone | `SavedPages`, which now lies with the benchmarks that use it | about 140 |
| repeats | methods with similar tokens, equal bodies, and equal runs of calls | copies of daemon threads, checksums, the unwrapping of shapes and reads of small files; and classes that only held their arguments became records | about 305 |

The first scan missed `SavedPages`, since it followed calls through interfaces into the tests and the benchmarks, and from there back into the product.

We also read about 40,000 lines, of the deployments, the servers, the commands, the sinks, the uploads, the store's readers and the Spark runner. Under 1% of them could go.
None was left from the standby application, the rehearsals or `Thread.stop`. Nearly all code for earlier releases reads stored data, and [must stay](migrations.md).

| option that we left | why |
| --- | --- |
| A factory for each error code, in place of `new DeltaForgeException(ErrorCode.X, …)` | We estimate 500 lines, all from wrapping and imports. The code would be no simpler |
| Nesting the 100 small classes that have one user | We estimate five lines each, of headers. Their users would grow |
| Records for the store's services | Their components, such as the logs, would become public |
| A dozen overloads that only tests call, such as `Engine.verify(job, number)` | They have 60 lines, and hundreds of callers |
