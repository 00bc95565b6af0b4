# What a changed job keeps

**Partly replaced** by [Reusing state by module](modules.md).

In 0.1 any change of a job, even a top 10 to a top 20, parsed every page again: about 90 core-seconds on 500,000 pages, and hours on a large crawl.
The target was 0.15 of a full run for that edit. [The guide](../docs/guides/changing-a-job.md) says what is kept now. This page says why it works that way.
Where an option has no number, it was rejected by argument and not built.

## Telling that a step is unchanged

A wrong "unchanged" publishes wrong rows for ever, while a wrong "changed" costs one rebuild. So every doubt is resolved in the second direction.

| option | verdict |
| --- | --- |
| The user gives each step a version | One forgotten increment is a silent wrong answer. |
| Hash each class that a step's code mentions | The lambdas of all steps are methods of the job's one class, so any edit would change every step. |
| Run both jobs on a sample, and compare | It proves nothing about the other records. |
| **Hash the methods that a step can reach, and the objects that it holds** | Chosen. Reachability is by rapid type analysis, which also covers subclasses and callbacks from the JDK. |

**`PlanFingerprint` could not be reused.** It must be the same in every process, so it skips libraries' objects, transient fields and static fields.
Each of those can change an answer. The signature is computed only where the run is planned, so it can be strict.

**A second copy of the job is inspected.** The running copy's caches have filled, and we could not tell what `define` did to static fields. A fresh class loader
shows both the objects as `define` left them and the classes that it loaded. `define` cannot have touched the static fields of any other class. That is why
`webindex`'s static cache of host names is no obstacle, while `Config.k = 20` in `define` is seen.

**Reflection.** The first version (`72123a4`) made a step that can reach any reflective call depend on all the jars, except for the methods that declare steps.
We expected `webindex` to be free of reflection. It is not: jsoup probes for an optional regular expression library. With the same classes packed into another jar, the dry run then
predicted 1.00 of a full run, and any new class would have done the same. Now a `Class.forName` of a literal that no jar has is known to throw, and the code after it is dead. The same dry run says 0.01.
We did not try to follow reflection by method names, because one mistake there is a wrong answer.

A second wrong guess: we counted every use of a `StackTraceElement` as a doubt, since line numbers are not hashed. One of `webindex`'s libraries reads class names from a stack trace,
and all reuse was lost again. Only `getLineNumber` counts now, and a test holds `webindex` to three rebuilt steps.

**Cost.** Inspecting `webindex` with jsoup and Guava takes about 2 core-seconds in a new JVM. A process pays that once for each job, at its first full run or rebuild.
It is 2% of a build of 500,000 pages, but about a fifth of one of 20,000 pages on one core. Caching each method's live instructions made no measurable difference (1.8 to 2.4 s against 2.0 to 2.3 s), and was dropped.
A full run of an unchanged job could copy the old signatures, but a setting may differ in that process. Incremental runs pay nothing: a tick in a new JVM took a median of 4.1 core-seconds both before and after (six runs each).

## Rebuilding the other steps

| option | verdict |
| --- | --- |
| One pass that rebuilds some steps and updates the others with the pending batches | Every operator would need a mixed mode, and the audit a new equation. |
| **First convert the state at the old input version, and then run incrementally** | Chosen. The second phase is the ordinary run. If the new code fails on a row that a pending batch corrects, the run becomes a full one. |

A kept step must give all its results again. No operator has code for that: it is started empty and handed its own saved rows, while its writes are discarded.
A published table of a plain map is not used in this way, because rows do not survive their codec unchanged in every case, such as an unpaired surrogate.

**A new k** needs nothing from above, since a top-k has saved all its values. On 500,000 pages, with new JVMs and including `deploy`, resizing the top pages cost 10.0 core-seconds. Replaying the
table of pages into the same step, as an edit of its order must, cost 13.5. For the top links, which come straight from the parser, it cost 9.7 instead of parsing every page, which costs about 58.

**Each record's hash of its output** used the numbers of the channels, which shift when a step is added anywhere. It now uses the steps' names, so adding a table below a reducer leaves the input alone.
Dropping a step that the input feeds still remaps the input. To skip that, we would have had to stop checking that an old record maps as it did, which is what catches non-deterministic jobs.

## What an independent review found

The review wrote 21 more edits, and 11 of them kept stale state. Each is now a test.

| the change | why it was missed | now |
| --- | --- | --- |
| An object behind a `static final` comparator, or the pattern of a formatter (2 edits) | They were taken to be fixed by their initializer. | The JDK's comparators are read through their serialized form, and a formatter by its text. |
| Another step's code fills a registry or sets up a singleton (4) | Only direct writes were found. | An initializer that uses a step's static fields counts as that step's code. Assigning to a singleton's field is a doubt. |
| A security provider's class, or a system property that `define` sets for a plug-in (3) | The JDK stood between the change and the step. | A provider counts as reflection, and the other cases are doubts. |
| A file that the JDK's XML parser reads (1) | Only calls that open files were listed. | Passing a `File`, `Path` or `URL` to the JDK is a doubt. |
| A file that changed between the running job's `define` and the copy's (1) | The signature described the copy, but the running job had made the state. | Static fields must agree in both. |

The review also considered leaving the first build's inspection until a second job is deployed, since the old jars are stored. That was not built. The old job's `define` would run again
days later, and see the files and settings of that day, so the last row above would become the usual case. It would be sound only if the build still hashed the job's objects and recorded its settings.

## How it is checked

`ChangedCodeTest` edits a job in more than 70 ways that change its answer, and requires a full run's tables and that an unrelated step is kept. Eleven harmless edits must rebuild nothing.
`RandomEditsTest` edits random pipelines between random batches, with hot keys and shortlists, and holds each version to a plain rerun.
`RandomQuarantinesTest` does the same among snapshots, rollbacks, quarantines and releases, with up to two deployments before each run.
