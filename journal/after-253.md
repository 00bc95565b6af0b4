# Three misses on 253 workers

[That run](scale.md#253-workers-what-we-feared-and-what-we-found) left three causes that were only inferred. Each was brought about on
one machine, and mended there. **None of the cures has been measured on many machines,** so [the misses](../docs/scale.md) stand.

## A retry left its home

The guess was right. Spark reads a failure's report on another thread, by when the home's offer of its core has passed. The retry
then goes to the first offer that the driver's queue holds, and on a large cluster it nearly always holds one. `HomesIT` keeps that queue
filled, on three workers: 20 of 20 retries left home, and now none does. That a cold cache made them slow is still an inference.

A listener could restart Spark's wait for homes, but it hears of the failure too late, and a retry would then wait for a benched
home too. That was not built. Instead the report is read before the core is offered. This covers a first attempt that failed at home.
Later attempts, those that had left home, and those that could not reach a peer go as before.

## Reads starved: the link, and not the NameNode

We had guessed that a read's barrier queues behind the uploads' calls. The run's own meters say otherwise. In five ticks the active NameNode's
machine took no uploads. In the first seconds of those bursts, when reads suffer most, it used half a core of eight, the NameNode a tenth of
one, and each JournalNode a hundredth, which is a tenth of what it had used before. So they were idle, and waiting. And in no calm tick was
an upload acknowledged before 4 s: all arrived side by side, and ended together.

A journalled write needs two of three JournalNodes, and these share their machines' links with the servers. To try that, a local cluster got two
links of 200 Mbit/s with a second of queue, by `tc`. Two servers took 125 uploads of 2 MB at once. The third took none, and 32 readers asked it for
the latest version, 500 times a second at most. All had four cores of a busy machine.
The first burst after each start of the servers is left out.

| the links carry | code | bursts | reads in the worst second | reads' p99 | longest silence | last acknowledgement |
| --- | --- | --- | --- | --- | --- | --- |
| uploads and the journal | before | 4 | 0 to 32 | 1.0 to 1.9 s | 0.5 to 1.4 s | 8.7 to 9.9 s |
| uploads alone | before | 1 | 272 | 0.18 s | 0.06 s | 8.5 s |
| uploads and the journal | after | 4 | 149 to 190 | 0.26 to 0.37 s | 0.17 to 0.32 s | 6.4 to 7.0 s |
| no limit | before | 4 | 279 to 392 | 0.13 to 0.23 s | under 0.1 s | 4.4 to 5.4 s |
| no limit | after | 4 | 237 to 422 | 0.12 to 0.21 s | up to 0.1 s | 4.7 to 6.3 s |
| no limit; 1,250 tiny uploads | before | 2 | 132 and 179 | 0.22 and 0.33 s | 0.14 s | 16 and 22 s |

So 1,250 uploads' calls, with no cores to spare, slow reads down but do not silence them. A full link does. The link's speed and its queue are our choice, as we never measured
those of the virtual machines. No call passed its 2 s here, so the needless failovers were not reproduced.

| option | |
| --- | --- |
| answer from a lease, without a barrier | clocks would decide what is safe. Not built |
| more handlers, or a connection for the barrier alone | the wait is not there. Not built |
| small receive buffers | they would also slow a lone upload from far away. Not built |
| servers on machines without a JournalNode | the second row, and the best for readers. The description allows it already |
| read eight large uploads at a time | chosen. TCP keeps the others' bytes at their senders |

The barrier is untouched. Uploads now also end one after another, so that parsing overlaps the transfer, which is why the last is acknowledged sooner.

**The price.** Where eight clients cannot fill the link, an upload of over 32 KiB may wait up to 5 s for nothing. A client that sends less than a megabyte a
second loses its place. With no limit on the link, two of four bursts were nearly a second slower than any before; we cannot tell that from the machine's noise.
The constants are reasoned, not tuned.

**Left as it is.** A burst that takes over 5 s to arrive floods the link with its rest. What an upload sends after its first 8 MiB is not paced. In a burst's second half the control
machines' cores are all busy, and reads were slow then too. And a read holds its turn at the server's gate while it waits for the barrier, so
an 8-core server answers at most 160 reads for each such wait.

## A worker lost between runs

This was a rule of ours: while nothing waited, a silent executor was given 45 s. The next run came after 20. Now it is given 10 s.
A tick's 5 s would warm the stand-ins sooner, but bursts of uploads come between runs and have held calls up for nearly that long, and
an executor that is given up by mistake comes back cold. If most executors are silent, it is still 45 s.

`SilencesTest` failed on the old rule. `HomesIT` freezes a worker and sees the others fetch its state with no run under way. How much of the 49 s
this saves depends on the quiet that is left. A spare that stands in still has a cold JVM, and segments under 256 KiB are not fetched ahead.
