# Finding the record that stops a run

**Partly replaced** by [One worker, in a process that can be ended](one-worker.md).

An independent review stopped 0.1 for good with one page, in two ways. A page of 729 KB made every run fail for lack of memory, and on a
cluster it killed ten executors. A page of 3 MB held a run up for hours. Neither was named, and no run could be stopped.
The record must be named, but quarantine acts on that name, so a wrong one removes a good page. [The guide](../docs/guides/quarantine.md#when-one-record-stops-a-run) says how it works now.

All figures are from one machine of 32 cores that was busy with other work.

## Time: sample a counter

| option | cost for each record, in a loop that does nothing else |
| --- | --- |
| read the thread's CPU clock before and after | 946 ns, and it cannot stop a record that never ends |
| schedule and cancel a timer | 125 ns, and it measures wall time, which blames records for a slow machine |
| **count records, and let a watchdog sample the counter** | 1.2 ns, and 0.3 ns for each row |

The losers were measured only in that loop. The watchdog reads the CPU clock only for its samples, ten a second. It caps what one sample can
charge, in case a frozen virtual machine books its pause as CPU time; we did not test that on one.

## Stopping code that does not cooperate

A regular expression heeds no interrupt, and a server must get its core back. We did not build the two other ways. A child process for the maps would
copy every record and row through a pipe. A `SecurityManager`, which could refuse `System.exit`, is deprecated and prints a warning in every command.

So the watchdog uses `Thread.stop`, and only while the stack shows the job's code above an operator. Classes of the job are rewritten so that
`catch (Throwable)` cannot swallow it, and so that exits throw. The price is that this ends with Java 19, and that a process without Spark
cannot name a record if the kernel kills it.

We first took it that a stopped task harms only itself. An independent review showed otherwise: the job's static fields outlive it. A server
published a row made from a half-finished update, and so did the retry after a lack of memory. Now either event taints the job's class loader. The job is
loaded again, and the tasks that used the old classes are repeated. To end the process instead would be as safe, but would take a server's reads down with it.

A second review found that this covered only `Thread.stop`. A function that passes on many rows is usually stopped by an error from that call instead, and
that left its classes in use, as did an exit and a stack overflow. After each of them, and after a cancellation, `CutShortTest` published a row too many.
To taint the classes whenever such a call throws would have cost every executor its compiled code each time that it lost a speculative race. So the engine now avoids
throwing there: an unwanted task has a second to reach its next key, and a failure behind a function is held until the function has ended. Only a function that
does not end is cut short, and that taints. At first we did not taint after a function's own exception, because a server retries those every 30 s, and a job that
uses a `ThreadLocal` would leak a class loader each time. [That published wrong rows](bugs/exception-leaves-a-buffer-in-another-row.md), so now we do, and replace the threads.

A third review found two gaps. An `Error` in a later map, such as an `AssertionError`, still ended the function before it without a taint. And a task that had
tainted the classes itself took its own failure for another task's doing, so it was repeated, and its record was not reported as one that can be set aside. `CutShortTest` now covers both.

## The heap: retry in isolation

An `OutOfMemoryError` strikes whoever allocates next, so it proves nothing. The task is run again alone, and the record is blamed only if it
fails again and the heap has room afterwards. Three guesses were wrong on the way, all with a server of 1 GB and a record that grows a linked list.

- **To stop the record when the whole heap is 80% full.** That did not fire under the parallel collector, which keeps much of the heap for survivors.
  The run took 45 s, most of it in full collections.
- **To stop it when the old generation is 85% full.** Two runs took 4 s. In the third the watchdog came too late: 54 s, a request answered with 500,
  and four attempts. Now the limit is 70% in the first attempt, where a mistake costs only a retry, and 90% in isolation. A stop that arrives while the
  record is already failing is absorbed. Eight runs took 3 to 8 s and two attempts each, and all 300 requests meanwhile were answered, the slowest in 4.6 s.
- **That there is memory to report the failure with.** After a leak there is none, and a run hung. Now 4 MB are set aside for it.

### A collector that thrashes

An independent review froze a server of 1 GB with one page of 100 MB. An array of the page's did not fit in the old generation, which stayed 77% full. So it stayed in eden, with all that was allocated
after it, and the parallel collector ran 14 full collections a second that freed nothing. No `OutOfMemoryError` came, and the record used almost no CPU time of its own.

| option | verdict |
| --- | --- |
| Count the young generation's live objects towards the limit of 90% | Not built. It would stop that page sooner, but also blame a record that has one large array in eden and room to finish |
| Charge the collector's time to the record's budget | Not built. It blames whichever record runs beside a leak, and a pause is every thread's |
| Stop the tasks when the process is paused nearly all the time, with the heap over half full | Built in `04fb01c0`. It failed jobs that were slow but healthy: see below |
| **Stop them when it is paused nearly all the time and eden stays full, and decide blame as for any full heap** | It also ends a run in which a leak or a reducer causes the thrashing |

The page is now named after 7 to 12 s of thrashing. Most of that seems to be the watchdog's own looks at the stack, since each few allocations cost it a collection. With a heap of 512 MB, a record that does the same
on purpose was named in 8 s, and a leak of that shape failed its run in 24 s without a name. Before, both were still running when we killed them after 45 s.
On a Spark executor of two cores and the same heap, that record was set aside and the others published in 16 s.

The first version had two gaps. It assumed **that a stop could be tied to one record:** under a leak, short records can end before the watchdog has allocated its alarm, so that alarm now holds for the whole task.
And it assumed **that the watchdog sees a record begin:** ours allocated most of its arrays before the first sample, and so was stopped but not named. In isolation the task now notes its allocation at each record.

It also assumed **that a process which is nearly always paused will not finish.** An independent review tried healthy jobs on one core with a heap of 512 MB. One held a model of 300 MB
under the serial collector: it had published in 9 s, and now failed. A record that held 280 MB while it made garbage was blamed, and so was one that called `System.gc()`.
All of these collections made room in eden. For the page of 100 MB, eden was over 99.6% full after each that we looked at, so that is now a condition, and all three jobs publish.

## A dead executor: report ranges to the driver

A dead executor says nothing, so it must have spoken before. To report every record would cost a round trip for each, in every task that is retried
after any loss. A file on the worker's disk would be read only by the next executor there, when Spark's retries have killed several others.

Instead a second attempt reports ranges that grow with the records behind it: about 1,300 round trips for a million records. A third reports
the fatal range record by record, in isolation. A first attempt costs one round trip, to ask what it is to do.
On three workers of two cores, a record among 60,000 that sent `SIGKILL` to its executor was named after three deaths and 9 s.

## An error that strikes another thread

At `20ca41e3`, `PoisonRecordIT.aServerNamesEachSuchRecordAndGetsItsOnlyThreadBack` timed out once in `.ci/run`, waiting for a status. We first suspected a full pipe for the server's log, but it held 15 KB.
We then repeated the test to catch it. It passed 96 times with 12 copies at once. With 30 at once it failed twice in about 350 runs: once with that timeout, and once because the status named no record.

The hung server's log showed that the hoarding record's `OutOfMemoryError` had also struck the watchdog's thread, the one that polls for cancellations, and Jetty ("Unable to produce").
A thread dump had only one selector running. So connections that are dealt to another one wait for ever, while the client's health checks can succeed, and the client keeps waiting too.

To restart each such thread is a list without end, and a server that exits needs somebody to start it again. So the error is now kept from the other threads:
[the bug's page](bugs/a-record-that-fills-the-heap-leaves-a-server-half-dead.md) says how, and explains the second failure.
