# Reusing state by module

## The problem

A changed job used to keep the state of each step whose *signature* was unchanged ([the design](reuse.md), [with libraries](reuse-with-libraries.md)). A signature hashed all the bytecode, objects, files and settings that the step might reach.
To find those in arbitrary Java took 10,600 lines, which had 96 bugs, and four waves of trials found 26, 20, 23 and 27 of them. Nor did it pay: with Lucene in its first map, a job kept none of its steps, even for identical jars.

## The decision

Do not predict what code may use. Record what it did use, at the one place through which all of it comes.
[The guard](../docs/reference/job-access.md) leaves a job nothing but its bundle, and a class loader sees every class and resource that is asked of that. So each module gets a loader, and the state accumulates each loader's requests.
If a new bundle answers them all alike, the module would execute the same instructions again.

The price is granularity. The author chooses where to cut, and an undivided job is rebuilt whole. A top-k no longer changes its k in place, since nothing shows that an edited constant is only a k.

## Options

| question | chosen | lost |
| --- | --- | --- |
| what is compared | what a loader was asked for | Whole jars: most jobs are one jar. One loader with classes attributed by reachability: a static field lets one module change another, and reflection needs rules again. |
| how modules meet | `include` returns the module's own typed result | `pipeline.table("pages", PageScore.class)`: names are unchecked, and only published rows could pass. `webindex` also hands over four reducers' results, so it would have needed more tables and stages. Arguments to `include`: the module would depend on its caller, which is the class that is edited most. |
| how a row passes | a copy, field by field, through method handles | Encoding and decoding: it copies every string twice. Sharing the row's class: its static fields and its library would be shared too. |
| what a task reports | a 32-bit key for each name, all of them, every time | Names: tens of kilobytes in each task's result and in each commit. Only what is new: the one attempt that has the news may be lost. |
| debugging information | counts | Stripping it would spare an edited comment, but line numbers and names of variables reach rows through exceptions. The old signatures had both bugs. |

Three things needed care.

- **The context class loader.** One task runs the maps, combiners and top-k filters of several modules. With the job's loader as the thread's, `ServiceLoader` would find another module's classes, and record them under the wrong module.
  Switching at each boundary is wrong wherever a boundary is missed. So tasks have a loader of their own, whose requests count for all modules, and the hook that already served parallel streams lends the caller's loader for a look-up.
- **Namesakes.** The planner numbers steps of one name in the order of the tables, which another module decides. An unchanged module's two steps could thus swap their state. A step's signature therefore names its declaration.
- **`define` that reads the clock.** The same bundle can declare another plan, so a step's hash in the plan is compared too.

In `webindex`, the first module also looks up each page's domain. Otherwise `TopPages` would load Guava's list of suffixes a second time, and fill a second cache of hosts.

## What failed

The first build crashed every command that loads a job, and no unit test showed it. The guard redefines `JobLoader`, so the command's class archive leaves that class out, and Java 17 then dereferences null for the archived lambda of a class nested in it.
The lambda moved to the outer class.

An independent review found two ways for a module to use another without including it, and each kept stale rows. A function could call `include` after `define`, which now fails.
And one module could install a security provider that another used. The first fix marked such a module by its bytecode, and its change rebuilt all.
That missed reflection, and a warm server still ran an earlier deployment's provider or `ImageIO` plug-in. Now the guard gives each loader its own (`PlugInRules`, 100 lines for 50 deleted).
To refuse them would have been shorter, but libraries for PDF and images register both unasked. To remove them when a job is unloaded would not do, since a shadow build runs beside the live job.
The review also found that namesakes in a returned `Map.of` were numbered differently in each process, which cost a rebuild at random.

## Measurements

On 500,000 pages, to change the top 10 pages to 20 costs 0.139 of a full run with new JVMs, and 0.073 through a warm server. With Lucene in the first map it costs 0.109 and 0.097 ([all figures](../docs/reference/benchmarks.md#a-changed-job)).
The signatures had given 0.133 and 0.085 on another machine, and a full run with Lucene. The dry run puts the tasks at 2 to 3% of a full run; the rest is `deploy` and the warming of the JVM.
Edits of the first module, such as a longer list of top links, now cost a full run.

What dividing `webindex` costs was measured in three alternating runs on 200,000 pages and 8 cores, each in a new JVM. The tables' digests were equal.

| core-seconds | undivided | divided |
| --- | --- | --- |
| the build | 49.1, 55.3, 54.7 | 57.0, 64.5, 56.7 |
| the first tick | 5.7, 5.8, 6.1 | 6.3, 7.1, 5.5 |
| the second tick | 5.3, 5.7, 6.0 | 5.7, 5.4, 5.3 |

The build's median is 4% higher, and each divided run cost more than each undivided one, although runs of one commit differ by 13%. The cause was not traced. The likeliest is the copy of each term's total for the top-k filter.
