# The guard

## The problem

The engine tried to notice what a job reads, by analysing and rewriting its bytecode. That took 10,600 lines, and four waves of trials found 26, 20, 23 and 27 bugs in it.
`Files.size`, a link or a file system's provider each mixed two values in one version. A job now [declares what it reads](bundles.md), and [the guard](../docs/reference/job-access.md) refuses the rest.

## Where to check

| option | outcome |
| --- | --- |
| rewrite the job's calls | What we had. It misses reflection, and all that the JDK opens for the job. |
| `SecurityManager` | Java 25 rejects it. |
| a sandbox of the operating system | It needs a second process in other people's executors. |
| hooks inside the JDK | Chosen. All ways to a file meet in a few methods, and every path of `java.nio` passes through one. |

A hook walks the stack, and the nearest frame outside the JDK decides. A flag on the thread would miss pools, and would blame the job for the engine's spills.

## What to refuse

- **Refusing every look** broke Tika and both loggers, which probe for settings that are not there. **An empty machine** would silently drop the list in `exists(blockList) ? read : none`. So what is missing is missing, and what exists is refused.
- The prototype hid all properties. A job that was started with `-Drate=3` would then have changed its rows in silence, so only those of the JDK, DeltaForge and Spark are hidden.
- The prototype refused to make an `HttpClient`. Jobs keep one in a static field for their costly map, so the guard refuses `send` instead.
- Workers do not report missing files to the driver. A file that is missing wherever a task succeeds cannot mix rows.
- `deploy` does not search a job's literals for paths and variables, although that would refuse some jobs sooner. It would be guessing again, and would refuse sound jobs.
  So a costly map's prompt in a file or variable is refused by the first run. An independent review's script, `a-prompt-in-a-static-field-mixes-answers-for-good`, expected that run to succeed; the last rows of `sealed-jobs.txt` replace it.
  A second review compared the two. `SealedJobsTest` accepted a refusal at any of three runs, and so after a mixed version. It now requires that no version is published, not even by a full run.

## Starting the agent

| route | outcome |
| --- | --- |
| `-javaagent` | Every command pays, and an executor dies if Spark ships the jar. |
| a jar on the boot class path | The class archive fell from 4,645 classes to 1,221. |
| attaching, with Byte Buddy | Built first, in `b8ced13d`, for JVMs without `--add-exports`. It took twice as long, and aborted the dump of the class archive. It also failed in process namespaces that share `/tmp`, where the socket is named by a process id. |
| the JDK's own `loadAgent`, through a privileged lookup | Chosen. It needs no option and prints no warning. It is internal, as the hooks are, so a JDK that lacks either runs no job. |

The first retransformation discards all compiled code. When the job's loader started the guard, a one-line `submit` compiled 1,000 methods twice, and cost 0.8 core-seconds more on a busy machine. Starting the guard first thing in `main` halved that.

A hook in `ClassLoader` makes the JVM count its subclasses as redefined, so the class archive leaves out `JobLoader`. Java 17 crashes on an archived lambda of a class that is nested in such a class, so `JobLoader` must have none.

## What it costs

The same commit with and without the hooks, four runs each in turn, on 8 cores of a quiet machine. A server builds `webindex` over 200,000 small pages and takes 29 ticks. Then come commands without a server. Each store passed `verify` at the end.

| core-seconds: median (range) | without | with |
| --- | --- | --- |
| the server's start | 2.6 (2.5 to 2.7) | 3.1 (2.9 to 3.3) |
| build | 59.0 (51.6 to 68.8) | 56.4 (55.5 to 63.8) |
| 29 ticks | 9.8 (8.2 to 10.2) | 9.1 (8.5 to 9.4) |
| `submit` of a tick | 1.9 (1.7 to 2.2) | 2.1 (2.0 to 2.2) |
| `run` of a tick | 4.8 (4.3 to 5.5) | 5.2 (5.1 to 5.6) |
| `status`, which starts no guard | 1.0 (0.9 to 1.1) | 0.9 (0.8 to 1.1) |

A server's builds and ticks show no cost, though these runs vary by more than the 3% that we allow. [A closer measurement](sampled-check.md) found up to 4% on ticks. **A process pays 0.2 to 0.5 core-seconds once, which is a tenth of a short command.**
A stack walk takes some microseconds, for each file that is opened and each property that is read.

The module has 1,750 lines. It replaced 750 lines that rewrote setters and handed over ports, locks and native libraries, besides the detection.

## How it is checked

`SystemCallsTest` has a job call the JDK's methods for files by reflection, under `strace`. On Java 17 and 25, the kernel saw an undeclared path only in the guard's own `lstat`.
We also traced Lucene, Tika, ICU4J, Jackson, OpenNLP and both loggers. Outside their jars, the JDK and the JVM's own probes of the machine, they opened no file and made no connection.
`SealedJobsTest` is one table of jobs, drawn from the deleted tests of the detection. Each is refused or equals a rerun.

Jobs of fault tests signal through files, which the guard refuses. They use the test class `Outside`, so that the product needs no way to turn the guard off.
