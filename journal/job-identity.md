# A job's class loader, its plan, and when its code changes

An independent review got wrong answers from 0.1 in two ways. A map that used `ServiceLoader` found no plug-ins, and published text that it
should have redacted. A `define` that read an environment variable gained a table under the same identity, and an incremental run filled
that table from the last batch alone. The review also saw `verify` deploy a rebuilt jar into a backup.

Only the chosen options below were built. The others were rejected on the arguments given, not on measurements.

## The context class loader

| option | verdict |
| --- | --- |
| Switch around every call to one of the job's functions | Maps call back into the engine for each row, so this switches twice per row and step, and any call site that is missed is a silent bug. |
| One loader that sees both the job's jars and ours | The job would find our libraries' plug-ins, which the isolation exists to prevent. |
| **Switch once per task, and back for each call to the storage** | Chosen. Within a stage the storage is what reaches Hadoop, which reads the context loader and starts threads that inherit it. |

Ingest switches only around the input's checks, because it also runs Parquet's reader. Export and compaction run none of the job's code.
A job with a plug-in then gave the right rows on Spark and HDFS, in a full run, an incremental run and `verify`.

## The plan

`PlanFingerprint` has one hash per step, which includes the hashes of the steps that feed it. Changing the k of a top-k changes that step
and the two after it, and no others, so a later release can keep the state of the rest.

**Which function?** `flag ? Row::a : Row::b` gives two plans whose steps, shapes and captured values are equal. A lambda's class has no stable name.
Requiring `Serializable` lambdas, as Spark does, would break jobs compiled for 0.1, and reading a lambda's constant pool needs the JDK's internals.
Since we load the job's classes ourselves, we rename `LambdaMetafactory` in their constant pools to a stand-in that notes each lambda's method and
returns the JDK's own call site. That edits one constant, so it needs no bytecode library that must keep up with class file versions.
Without it, 2 of the 17 plan changes in `PlanIdentityTest` go unnoticed. The API's own lambdas are not covered, which is why `Reducers.mean` has a named class.

**Which values?** Missing a difference risks a wrong answer. Seeing one that is not there makes every executor refuse the job. Libraries keep
random seeds and identity hashes in their fields, so their objects count by class alone, and sets and maps that have no order are hashed without one.
A job that captures a Jackson `ObjectMapper`, a Guava cache and a set of enums ran incrementally from a second process.
An independent review found a false alarm: objects that refer to each other, held in a set without an order, hashed differently depending on
which was met first. `ObjectHashes` now hashes each cycle as a whole.
Static fields are left out, since they hold loggers, counters and start times as often as settings.

**Rebuild or refuse?** We could record the plan at `deploy`, and refuse any other. But then an upgrade of Java or of the API that changes a hash
would stop the index until somebody deploys again. A full run is always right, so another plan causes one. Two cases cannot be mended by a rebuild, and are
refused: an executor that disagrees with its driver, and an input whose format is not that of the kept records.

**Cost.** `explain` on an empty `webindex` store, which loads and plans the job, took a median of 1.26 s of CPU in 0.1 and 1.29 s now.
That is five runs each on a busy machine, where single runs ranged from 1.11 to 1.38 s, so the difference is within the noise.

## When code changes

Only `deploy` changes a user's job. A built-in job follows an upgrade in a process that is about to publish: `run`, or a server as it begins to lead.
That update is conditional, so it cannot overwrite a `deploy` that overtook it.

We expected `deploy` to miss a jar with other bytes but the same size and time. It did not, since it always read the bytes. What trusted sizes and times were the
automatic pick-up, which upgrades also used, and the JVM's check of the executors' class archive, which holds DeltaForge's own classes. Both now compare checksums.

## Readers do not write

`verify`, `export` and `backup` also wrote to the store by pinning a version. On a store, the first two now take no pin, and fail with `EXPIRED` if
clean-up overtakes them. Servers, which write to the store anyway, still pin for their clients. A backup of a busy store cannot do without a pin. So it first copies
without one, and keeps that copy if no batch, version or clean-up was committed meanwhile. Otherwise it pins and copies what is new, which at worst repeats one pass.
