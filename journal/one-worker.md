# One worker, in a process that can be ended

## The problem

A record that looped, filled the heap or killed its JVM could stop all versions, and on a lone server the readers too. Release 0.3 fought that inside the process, with `Thread.stop`, a soft reference that every allocation of the job looked at, `Thread.suspend`, and an account of who had allocated what.
Java 20 removed two of those, so a loop was never quarantined there. A loop inside the JDK passed all the checks, and froze the server. And a death was found only by whoever started the process again, from notes in a temporary folder.

## The options

| option | why, or why not |
| --- | --- |
| Finer checks in the process | Each of the last three fixes had a hole. Nothing can stop a thread on Java 21 |
| Restart the whole server under a supervisor | Readers stop with it |
| Run in the process, and take a child only after trouble | The first death still takes the readers, and needs notes that outlive it. Two paths, of which one is rarely tried |
| Send only the job's calls to a child | A call for each record, and the operators hold the job's objects |
| **Send tasks and uploads to a child** | Chosen. Tasks were serializable for Spark already, and Spark's count of deaths (`MapAttempts`) now serves both |

For uploads the child could have been an ingest process with a port of its own. But a container often publishes one port, and a second Jetty must be compiled too. So the request's thread serves the child: it reads the body on demand, and commits.

A lack of memory is still caught in the task, since that names a reducer's key and lets a task that was only crowded run alone. The process is retired afterwards. Ending it at the first error is simpler, but costs three processes for every verdict.

A lone worker's blocks die with it, so the run starts again. Three tries are just enough for the three deaths that name a record.

## What it costs

100,000 small pages, 4 cores, on a machine with two to three times as much work as cores, so these are rough. One round each.

| core-seconds | before | with the child, on Java's serialization |
| --- | --- | --- |
| build in a new JVM | 43.2 | 41.7 |
| ticks 1 to 32 | 0.52 | 0.71 |
| ticks 33 to 64 | 0.33 | 0.44 |

The aim was a tenth more at most, so **ticks this small miss it**. Of the 0.10 s that ticks 41 to 80 added in a second trial, the compilers of two JVMs took 0.035, the links' threads 0.033, and the upload's two ends 0.013.
We had expected the sockets to cost most. It was `ObjectInputStream`, on code that is still cold after a hundred ticks. `MessageCodec` brought the reading threads from 26 ms a tick to 19. A third of what is left is in classes that are no records, such as the operators' results.

With 400,000 pages, two servers side by side took ticks 81 to 120 in two trials. The second has other changes of the day too, and a machine that was busier.

| ms | core, before | with the child | upload and run, before | with the child |
| --- | --- | --- | --- | --- |
| one piece of the body asked ahead | 542 | 608 | 73 + 177 | 107 + 194 |
| up to eight pieces | 458 | 594 | 94 + 231 | 102 + 202 |

So that tick is 12 to 30% dearer. The links' four threads take about 42 ms, and the second JVM's compilers and the upload's second end about 20 each. Larger pieces of the body gained nothing, and would hold a buffer for each slow client.
Not tried: writing small messages from the sender's own thread, and a Unix socket.

The two processes took 430 to 720 MB more, with a heap of 3 GB each.

## What is left

The same worker runs [on a cluster](worker-pairs.md).

`engine.watch` can shrink by 450 more lines, if a worker retires whenever it discards a job's classes. `JobPools` and its hooks would go. But a server still runs `define` and late checks itself, and a cluster's server parses the uploads that come to it.
