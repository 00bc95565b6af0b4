# Labels, JVM settings, and deploying the same jars again

**Partly replaced** by [A job is a bundle in the store](bundles.md).

An independent review of commit e80d6dd2 got four wrong answers where a job changes:

- A block list that `define` reads into a static field was edited, and the same jar was deployed again. Nothing was rebuilt, and the table was right for neither list.
- Four kinds of edit to a costly map's function left the hash of its code as it was, so old answers stayed, and `verify` agreed with them.
- One job's `TimeZone.setDefault` changed the rows of another job in the same process.
- A captured `Pattern` gained a flag, or a `Timestamp` a microsecond, and the step kept its state.

Only the chosen options were built. The others were rejected on the arguments given.

## A costly map needs a label

The hash of the function's code was a second reachability analysis of 334 lines, which had to guess both ways: a miss keeps stale answers, and a false alarm is a bill.
Now the author decides with a label, and the analysis that steps already use only *warns*, so it may be as eager as it likes.

The hard part is a store whose map has no label. Its answers are in a set that is named after the deleted hash, and that hash is part of the job's identity, which every version records.

| option | verdict |
| --- | --- |
| Keep the old hash for old jobs | Nothing is deleted. |
| Rename the set when the store is opened | Reading commands must not write, and the job would get another identity, so `verify` would refuse all its versions. |
| Take the set that the newest version uses | Right for the live job, but not for `verify` of a version that an earlier function made. It is the fallback. |
| **Try the store's sets of that name, until the plan has the recorded hash** | Chosen. It is exact, writes nothing, and gives the job the identity that it had. |

The first label does not copy the answers. Its deployment records that the label stands for the old set, and later deployments inherit that. So the old and the new job share one set during the switch, as any two jobs with one label do.
We first meant any label to adopt the answers for as long as the unlabelled job is live. But then two labels could end up with one set, and changing from one to the other would ask for nothing.

On a store that e80d6dd2 wrote, with two unlabelled maps and two generations of one of them, `verify` of all three versions, a full run, a rollback and the first label made no call, and the label's deployment kept every step.
One case costs calls: an unlabelled deployment that was still building at the upgrade, and had changed a map. No set matches its plan, and nothing says which map changed, so both were asked again.

## Settings of the JVM

| option | verdict |
| --- | --- |
| Restore the settings around each job's tasks | Two jobs' tasks run at the same time. |
| Compare the settings before and after `define` | The JDK sets `user.timezone` itself, and a function can call a setter later. |
| Refuse any class in the jars that names a setter | Libraries do so on paths that are never taken, and our own `EmbeddingService.main` does. |
| **Refuse a setter in the job's own packages that its class can reach** | Chosen. It runs none of the job's code, and follows the calls only if some class of the job's names a setter at all. |

## The same jars, deployed again

Everything that switches jobs goes by the identity: the version log, the build beside the live job, and the executors' cache of loaded jobs. Signatures cannot be part of it, since they may differ between processes.

| option | verdict |
| --- | --- |
| Every `deploy` is a new job | Simple, but deploying the live job would no longer end a build at once, and deploying the same job twice would restart its build. |
| A flag that makes the next run compare signatures | Executors would go on with the copy that they had loaded, and the live job could not publish meanwhile. |
| **`deploy` compares them, and on a difference adds a revision to the identity** | Chosen. The rest of the engine sees an ordinary change of job. |

The revision is a hash of the signatures and of the live job's identity. Every deployment of other code has one too, which closed two siblings: a job that is deployed again during its own build, after the file has changed once more;
and a job that comes back after another, while an executor still has its earlier copy.

**The warning** must not cost each `run` a second `define` and an analysis. So a rebuild records the static fields and settings that each step reads, each with a hash that is equal in all processes. A run hashes only those,
and defines the job again only if one differs, to rule out a start time. A run that publishes with another value marks the step. Without the mark, undoing the edit would hide the mixed rows from the next deployment.

On a `webindex` store of 300 pages, a `run` with nothing pending took a median of 3.21 s of CPU, against 3.25 s before. `status` on the store now loads the job, and took 2.02 s against 1.57 s.
That is five alternating runs on a busy machine, both without the JVM's class archive. A server works the warnings out as it begins to lead and in each run, so its `status` does no such work.

## What an independent review found

- **Labels made two maps one.** A loop made a map for each language under one name, which the hash of the captured language had kept apart. With one label for all, every table got the first language's answers.
  `init` and `deploy` now refuse that. When each map gets a label of its own, it adopts the answers of the map that captured the same values.
- **The search gave up.** Six unlabelled maps of one name have 7⁶ combinations, so a store of e80d6dd2 was asked for all its answers again. The name of each step's set says which answers it uses, and that is now both the first try and the fallback.
- **An executor kept a copy that it had defined during an edit.** After the edit was undone, `deploy` rightly found the saved signatures, so the identity stayed, and with it the copy. Executors now keep a job by deployment.
- **A block list went unwatched** if the method that read it also added to any collection, since it was taken for a cache. Such fields of the job's own classes are now watched too, and a run hashes them before its tasks can fill a real cache.
  Watching those of libraries as well gave a false warning about Hadoop's `Configuration.REGISTRY`.
- **`System.getProperties().putAll(own)` was accepted,** because the method also made a `Properties`. ASM's data-flow analysis now says which object is changed. And a job in `org.apache.nutch` was refused for a setter in Hadoop.

## JDK objects

The text of an object was taken for all of its state. Looking for siblings of the two reported cases, we found five more that kept stale state in a test: an empty `EnumSet`'s type, a `LinkedHashMap`'s access order, a `Locale` that has only a variant,
a job's own list behind `Collections.unmodifiableList`, and the zone of a static `DateTimeFormatter`. All but the last are now read in their serialized form, one object at a time (`SerialForm`), which shows the fields that their methods hide.
A step that holds one of these is rebuilt once, by its first deployment after the upgrade. The plan's hash changes only for the patterns and timestamps that it could not tell apart, so that other stored jobs keep their identity.
