# Keeping state in a job that uses libraries

**Replaced** by [Reusing state by module](modules.md).

An independent review gave `webindex` one common thing at a time, and changed its top 10 to a top 20. With an SLF4J logger that cost 1.11 of a full run instead of about 0.3, and with an `ObjectMapper` 1.26.
A Guava cache, `Instant.now()`, a `ThreadLocal`, `Predicate.not` and an unmodifiable set each rebuilt every step too. With Gson or a resource, a new column did.

The rule now is that a deployment may assume what every incremental run assumes: the same code and the same captured values give the same rows.
There were four separate causes. The first sections tell how they were first met; [the last](#closing-classes-of-holes) takes some of that back, and lists what is trusted now. Options without a number were rejected by argument, and not built.

## Every lambda reached its class's initializer

A logger or a mapper in the job's class made every step depend on that library's start-up, although no step used it.
If `define` has already run an initializer, the values that it left are hashed anyway, so the initializer is no longer followed. That needs *initialized*, and not only *loaded*:
a method reference loads a class and leaves its initializer to the first call.

## The JDK's objects were closed

| option | verdict |
| --- | --- |
| A rule for each class, through its public methods | Nothing public shows the set behind an unmodifiable view, or the operands of `a.and(b)`. |
| Rewrite the job's calls to return our own wrappers | It changes the plan's hash of stored jobs. |
| `--add-opens` | It opens the JDK to the jobs too, and each JVM that embeds the engine would need it. |
| **Read the fields, with the JDK's own lookup** | Chosen, for a list of packages whose objects live wholly on the heap. It gets the lookup through `sun.misc.Unsafe`, and only reads. Java 24 and later warn of that, so there it needs `java.lang.invoke` to be opened. A JVM that refuses gives the old doubts back. |

That replaced the special cases for optionals, atomics, entries, enum sets, reversed comparators and formatters. Two shortcuts turned out to be wrong once fields were followed, and each is now a test:
a map's entry is more than its key and value, since it leads to the next in its bucket, and a `WeakHashMap`'s entry is more than its referent.

Opening these objects opened a gap. The signature describes a second copy of the job, and the plan's hash, which ties that copy to the running one, cannot see inside `Predicate.not`.
If a file changed between the two calls of `define`, the signature would describe the new contents and the state the old. So where `define` may read from outside, the running job's objects are hashed too, and must agree.
A full run therefore inspects the job before its tasks fill any cache. A server that first inspects such a job after some runs may record a doubt, which costs one rebuild.

## Logging and timing

Calls into the logging libraries are not followed. Writing to a log is harmless, and anything that returns a setting is a doubt, which is new for `java.util.logging`.
To trust `isDebugEnabled` everywhere would be wrong, and to doubt it everywhere would lose most real jobs. `LoggedValues` follows the value within its method:
it may pass through arithmetic, boxing and concatenation into a log, or skip a block that does nothing but log. The same rule covers `Instant.now()` and a static start time.
A time that is returned, or added to a metric, is still a doubt.

## Jackson and Gson

| option | verdict |
| --- | --- |
| Follow their code, and ignore the doubts in it | They load their own classes by name, so all their bytes must be hashed anyway. |
| Count them as any other reflection | Exact, but any new column rebuilds the parser. |
| Track which classes reach the mapper | A data-flow analysis across methods, in which one mistake is a wrong answer. |
| **Every class of which the step has a literal or an object, and all that their declarations name** | Chosen. The job's own count whole, and all libraries and resources by their bytes. |

Where the data can name a class, as with `Id.CLASS`, default typing or a field of type `Class`, the step depends on all jars as before. A `File`, `Path` or `URL` that is passed to a mapper is a doubt.

We expected two new `ObjectMapper`s to hash alike. They do not: they hold random seeds for their symbol tables, identity hashes of classes, and caches in the order of those. The reviewed list leaves out the first two and sorts the caches.
It does not skip them, because a deserializer that was cached before a mix-in was added goes on ignoring the mix-in.

Guava's cache is followed like any other code. Only the reflection with which a few of its classes find a fast compare-and-set is on the list.

## What an independent review found

It kept stale state in seven ways, and each is now a test.

- `try { LocalDate.parse(text, DAY); … } catch (…) { LOG.debug(…); … }` drops the result, so the static `DAY` looked as if it were only logged. A call can also act by throwing. Now only a field that is set straight from the clock can be left out.
- Jackson calls more of a library's class than its getters and setters: a builder's methods, and those that a mix-in annotates. If such a method read a static field that `define` set, the field did not count.
- The data could name a class through a library's field of type `Class`.
- All mappers share a default date format, which `define` can change. If `define` has used Jackson, a new mapper is hashed too.
- An annotation was hashed by its text, so the code of an enum in it was not followed.
- A static mapper or Guava cache that another step changes was no doubt.
- `Path.of(…).toFile()` calls only an interface, and so was not seen as a way for `define` to read a file.

A second review tried 37 everyday edits, of which 34 rebuilt as they should, and then the file that changes between the two calls of `define`. It found these, and each is now a test too.

- A stop list that an initializer read from a file was not compared with the running job's if the method that used it also added to a list, because it then looked like a cache.
  Nor was a field that only reflection reads, or a file that the JDK's XML parser opened by name. Where `define` may read from outside, all fields that it may have set are now compared.
- `static LocalDate today = LocalDate.now()` passed for a start time although `define` overrode it. A start time must now be final. A time that goes into a call whose result is dropped is a doubt.
- Jackson called a library's getter that was not followed: one with a letter outside ASCII, and one without a prefix. A job that sets its own naming of accessors, or an annotation introspector, now counts as reflection.
- A mix-in's method may return another type than the one that it annotates, and may carry the job's own bundle of annotations. Neither was followed to the library's method.

## One walker for the plan's hash and for signatures

Both hashes read the objects that a job holds, and each had its own code for arrays, collections, fields and boxed values. We first argued that they could not share it, since the plan's hash must stay bit for bit what stores have recorded. That was wrong.
`Walker` now takes objects apart for both, in the plan's format, and asks a policy what counts.

| question | `ValueHasher`: the plan's hash, equal in every process | `ObjectWalk`: a signature, which must miss no change |
| --- | --- | --- |
| How does a reference count? | By the contents of its object, to a depth of 200. | By a number, so that two references to one object differ from two equal objects. |
| Which containers go by their elements? | All. | A list of the JDK's plain ones, with their class and comparator. |
| Does their order count? | In lists, deques, and linked or sorted containers. | Always. `Set.of` and `Map.of` are sorted first. |
| Whose fields are read? | Those of the job's classes, the API's, records and lambdas, unless they are transient. | Libraries' too, and the JDK's as `JdkObjects` says. |
| What of any other object? | It counts by its class. | It is a doubt. |

The open choice was whether the policies should also visit objects in the same order. The times are for the signature of a tree of 100,000 nodes that know their parents, on a busy machine.

| option | lines | ms | verdict |
| --- | --- | --- | --- |
| Two walkers, as before | 794 | 315 to 416 | |
| One walker and one order of visits (d8fa892f) | 818 | 742 to 1,087 | The plan's order reads each member of a cycle four times. A signature still needs its numbers, and a queue for what lies too deep. |
| **One walker, and the policy says when an object is read** | 794 | 110 to 195 | Chosen. |

We expected the code to shrink, and it hardly did. The lines are those of `Walker`, the two policies, `JdkObjects` and `ObjectHashes`, and before of `ObjectFields`. Most of them are lists of the JDK's types and rules that only one policy has,
and the policies' methods cost about what the shared loops saved. With a later cache of each class's fields there are 811, of which 536 are code, against 545 before. The gain is that each difference between the hashes is one method in each policy.
A large `Set.of` became slower: 120 to 166 ms for 100,000 strings, against 55 to 71. A `HashMap` and an `int[]` became faster.

There is no third way to hash a job. A costly map's own analysis of its code went with 04549531. Its warning and `HeldValues` use the signature's policy, and the check of a static field between processes uses the plan's.

`RecordedPlanHashesTest` pins the plan's hash of 56 tables, each of which captures other values. They were computed before the change, and e80d6dd2 gives the same but for [the pattern and the timestamp](redeploying.md#jdk-objects) that changed on purpose earlier.
On 200,000 random graphs of objects, the old code and the new gave the same plan hashes, doubted the same graphs, and divided them into the same 71,071 groups by signature.
Stores that e80d6dd2 wrote went on incrementally with that test's job, less those two values, and with its own `webindex`, `wordcount` and `orders` given as jars. A built-in job makes one full run after an upgrade, as it did before, because its jar is replaced.

## What was left as it is

**Dropping a table** that the input feeds still maps the input again. Each record keeps one 64-bit hash, the sum over all the rows that it maps to, and a later run checks that the old record still maps to it. That is what catches a map that is not deterministic.
Without the dropped step's rows the sum cannot be reproduced. We looked for a way around that, and built only the first.

| option | verdict |
| --- | --- |
| Skip the check for records that are older than the drop, and rely on the audit and on negative weights | Wrong. With the check switched off, a job summed sales of 100 and 200 by a map that later added 7 to each. When the first sale moved to another shop, the run passed its audit and published 193 for the remaining sale of 200. The audit checks that rows arrive as they were sent, and the count of rows stayed above zero. With the check, the run stops. |
| Subtract the dropped rows' share, using the dropped step's saved rows | Saved rows do not say which record made them, and a reducer has summed them over many records. |
| Keep the old job, and map an old record with it too | Exact, but the old jars stay loaded until the last such record has changed, once for each drop. Their `define` would also run again, on the files and settings of a later day. |
| A hash for each step that the input feeds | Exact, but `webindex` has seven such steps, so 48 more bytes in a row that now takes 50 on disk, and which every run reads for each submitted line. |
| Divide the 64 bits among the steps | An equal hash lets a run skip a record, so a collision is a wrong answer. Nine bits are too few. |
| A second sum, weighted by step, from which one unknown share can be eliminated | It keeps a check for 4 to 8 more bytes, but for only one dropped step, and every store would need a full run to get it. |

None is both exact and small, and a drop is rare and costs at most about one full run, beside the live job. Nor would any of them help with `domain_terms`: published totals are saved as their table, so without the table that step itself is rebuilt from the input.

**Older signatures** are under another name in the state, and so are never compared with these. An upgrade alone rebuilds nothing, and the first deployment after it is a full run.

## How it is checked

`OrdinaryJavaTest` compiles jobs against the real SLF4J, Jackson, Gson, Guava and MaxMind libraries. An edit elsewhere, with a new limit, column and class, must keep the first step,
and then an edit behind the library must change the table to what a full run gives. `OrdinaryJobIT` runs a job with a start time and a logger on Spark.

On 500,000 pages, the top 20 costs 0.167 of a full run with SLF4J, Jackson and a stop list, and 0.165 without ([the benchmarks](../docs/reference/benchmarks.md#a-changed-job)). Nearly all of that is fixed cost, to which these rules add nothing measurable:
deploying and running a repacked `webindex` on 200 pages took a median of 11.2 core-seconds, against 11.4 before (five alternating runs). That cost [has since been cut](cost-of-a-changed-job.md).

## Closing classes of holes

After sixteen findings the feature was held back, since each fix had added a case to a list of dangers. We then turned the lists around, so that what is not known to be safe is a doubt. The earlier rules are at f7d5f3e5.

**A library's methods that a mapper calls.** Four findings came from following only some of them.

| option | verdict |
| --- | --- |
| Follow every method of every class that a mapper may see | Built, as a change of one line. `webindex` with an `ObjectMapper` then parses again, because jsoup's `Document` leads to `URL.openConnection`. |
| **Hash all static fields of the libraries that `define` has loaded, and allow only reviewed calls of the mapper** | Chosen. Bytes and static fields cover what any method computes. Accessors are still followed, but only to find files, settings and calls back into the job. |

That removed the rules for mix-ins, bundles of annotations, accessor naming, default typing, Jackson's shared defaults and its caches, and for annotations and reflective objects on the heap. All of those are doubts now.

**Values that `define` reads from outside.** A file that went into `Predicate.not` or a library's object, changed for some runs and changed back, left mixed rows that the next deployment kept.
Two comparisons had each seen too little: the one with the running job needed a list of the ways to read a file, and the one between processes could not see into objects.
`HeldValues` is one comparison for both. It hashes all that a step holds, as deeply as a signature does, in every loaded job before its first run. The list now decides only whether to warn.
A small incremental run of `webindex` in a new JVM took a median of 3.25 core-seconds with it and 2.97 without (three noisy runs each); a server pays that once. Nothing compares the values on Spark's executors.

**A guard around a log.** `if (LOG.isDebugEnabled()) LOG.debug("{}", 1 / n)` throws only at one level, and a caller may catch that. A guard exists for arguments that compute something, so no safe kind was worth a rule.
Every level is now a doubt, as is a `Supplier` that a logger may call. That is a real loss: a parser with one guard, or with a library that has one, is rebuilt at every change. [A later rule](#a-third-review) for guards did not hold.

**Reflection that leads to a file** was a documented gap, and the random test hit it with its sixth job. Reflection is now a doubt if any code in the jars, apart from the declarations of steps, reads a file or a setting.
So a reflective step in a job with a large library no longer survives a new parameter.

**A costly map's warning** ignores doubts, so it missed an edit to a closed object in a static field, and a `SimpleDateFormat`, which holds the time at which it was made, gave false alarms. Its hash follows initializers again.

### What is trusted now that e80d6dd2 doubted

| trusted | because |
| --- | --- |
| An initializer that `define` has run is not followed. | It can affect a step only through what it left: static fields, which are hashed and compared in every process, or the JDK's settings, which are hashed, doubted or refused. |
| The JDK's views, combinators, formats and `ThreadLocal`s are read by their fields. | Those packages keep all of an object on the heap, and any field that leads elsewhere is a doubt. |
| Writing to a log is not followed. | The call returns nothing and takes no supplier, so only an appender or a `toString` with an effect could reach a row. |
| A logger counts by its name. | Any other question to it is a doubt. |
| A time that is only logged is no doubt. | It can reach a row only by an exception, and a function that throws at some times already breaks every incremental run. |
| The code of Jackson and Gson is not followed. | Its bytes are hashed, and the reviewed calls read only their arguments and reflect only on the classes that those name. |
| A mapper's seeds, symbol tables and cache of types are not hashed. | They change how fast it is, and not what it returns. |
| A mapper depends on only some of the job's classes. | It needs an object, a literal or a declaration that names the class. The known ways for data to name one count as reflection, but for two that the guide lists. |
| A resource counts by its bytes, and not as reflection. | It comes from the jars, and all entries that its name can mean are hashed. |
| Guava's `Striped64` and its like do not count as reflection. | They reflect only on themselves, and all libraries' bytes are hashed. |

`RandomHeldValuesTest` composes a job from a digit's source, up to three objects around it, the place that holds them, the way to a row and a history of edits, and compares a deployment with a build from scratch.
Six of its first 60 jobs kept stale state under the earlier rules, and none of its first 660 under these.

## A third review

An independent review put some 50 small jobs through the command line, each command in a new process, with Logback, Log4j, Jackson, Gson, Guava, Caffeine, Apache Commons, resources and `ServiceLoader`.
It found two wrong answers, and each is now a test.

- A full run of a new job compared it with the old job's held values. To read a static field runs its class's initializer, so a plug-in that the new job no longer used registered itself.
- The data could name a class through a field of Jackson's type `JavaType`, as through one of type `Class`.

**False warnings.** Seven jobs were told that "tables may mix rows" although nothing had changed. Four held a set or map whose order differs between processes, such as a `HashMap` with enums as keys.
Two held an unmodifiable or synchronized map, which remembers the view that it makes when it is first iterated. One used Jackson, and so held the working directory in a static field of Commons Lang.

| option | verdict |
| --- | --- |
| Remove the warning, and keep only the mark that makes the next deployment rebuild | Less code, but a changed block list inside `Predicate.not` would mix rows silently. |
| Make the exact hash ignore order | A job may rely on the order, and the objects are numbered as they are met. |
| **Warn by a second hash: the sum over the strings and boxed values that the step plainly reads** | Chosen. It comes from the same walk. A difference that it misses still rebuilds at the next deployment. |

A map's cached views are no longer hashed at all. A set whose order differs still costs a rebuild at each deployment.

**Cost.** With 20 million floats and a map of 500,000 entries in static fields, a one-record run in a new JVM took 21.9 s, against 1.4 s at e80d6dd2, which compared no values. Each float was boxed and printed.
It now takes 7.0 s (single runs on a busy machine, with the first compiler only). What remains is the two walks over the map, one for each comparison. A server pays that once.

**Guards.** `if (LOG.isDebugEnabled()) LOG.debug(…)` is in most parsers, so we looked again for a rule.

| option | verdict |
| --- | --- |
| Treat the level as a setting that never affects rows | `return LOG.isDebugEnabled() ? 1 : 2` would keep stale rows. |
| Allow only arguments that cannot throw | Guards exist for the others. |
| Allow a block that only logs, and count whatever in the job sets the level | Built (bba9d1e6), and taken back after [the fourth review](#a-fourth-review). The block could call anything to make its arguments. The step depended on all resources and libraries, and was in doubt if `define` configured logging. |

**Needless doubts.** A lambda of Jackson's or Gson's own counted as an unreviewed call, so `JavaTimeModule`, or a `Gson` that `define` had used, rebuilt at every change. The built-in naming strategies are now on the list too.
A Caffeine cache, a `ResourceBundle` in a static field and an `ObjectReader` for one class remain doubts: they lead to a thread pool, a module and a constructor.

## A fourth review

An independent review read the one walker and the third review's fixes, and put some 20 small jobs through the command line, each command in a new process. Seven kept stale state, none of them because of the walker.

**Guards are doubts again.** `if (LOG.isDebugEnabled()) LOG.debug("{}", id.split("/")[1])` throws only at one level, so the rule had to know every way to set a level. With Logback it missed four:
`LoggerContext.reset`, a call of `setLevel` by reflection, a turbo filter of the job's own, and a file that `logback.xml` names. Such a list has no end, so we removed the rule.

**The data named a class** through the literal `JavaType.class`, and through a library's field of type `JavaType` or `List<Class<?>>`. Literals and all fields now share one list of such types.

**A missing warning.** The hash for the warning left out arrays of numbers, such as a model's weights or a Bloom filter's bits, and took strings by their `hashCode`. It now covers both in full.

**Arrays of numbers** were read by reflection again once the walkers were one. A loop for each type writes the same bytes, and hashes 20 million floats in 113 ms instead of 528 (single runs).
