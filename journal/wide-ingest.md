# Taking a crawl in on many workers

## The question for a cluster

On one machine all daemons share the cores and the loopback. Only separate machines can show whether a one-core worker, whose ingest process shares that core with an executor and the network,
takes in and publishes 11 GB in six minutes, and whether it does so as fast when each chunk waits for a dozen busy owners among 30 as among 8.

## What would have broken at 1,200 workers

| found by reading | now |
| --- | --- |
| Each ingest process loaded every version's state: 118 MB for a million segments, in a heap of 512 | A server lists the segments of the process's range |
| While all fingerprints fitted one cache, every process read every shard's new segment. An owner read wide segments whole | Owners are always asked, and read only their range |
| Nearly each web page has another owner, and an HTTP call cost 2 core-ms | One UDP datagram each way, for at least 16 KiB of records |
| A chunk kept the only parsing turn while it waited for the owners | It lends the turn |
| Each upload of over 8 MiB wrote a lease, and at its end listed all others' | It takes none for 5 s, and deletes its own by name |
| An upload of 250 pages made 20 parts of a dozen markers | On one thread, such chunks share a part |

"No" is always a safe answer, so the channel may lose messages. Standing connections would have numbered 1.4 million, and two hops over a grid would have doubled each wait. Neither was built.
The first datagrams made a new cipher each, which was 9% of an ingest process. On 30 workers, asking and answering were still 23% of it, or about 0.3 core-ms a page. An asker now wakes once for all its answers.
The changes in the table were measured only together, and on no more than 30 workers.

## The answer

[The figures](#the-figures-of-both-trials) are of `ea18401c`'s uploads. In the first pass of both trials, the runs found exactly the pages that the generator had changed: 10,954 and 41,783.
**Six minutes were met, and the goal of two was not. On 30 workers each had 0.72 of the throughput on 8, where we wanted 0.8.**
The Python client chose processes at random, so each got the same share, for which the fastest used 26 core-s and the slowest 99. The 30 were also slower on average.
The client now takes the quicker of two random processes. The same files then took 220 s, which is 0.98, but the JVMs were warm by then and the 8 did not run again. So that does not show the target to be met.

## Saved pages on one machine

`qa/benchmarks/run recrawl --html` sent 32,000 copies of 258 saved pages (3.3 GB) to 8 workers on 32 quiet cores. Each build had one cluster, and the figures are its successive crawls.

| | `e6e3e644` | now | share | target |
| --- | --- | --- | --- | --- |
| core-s a GB, the first two recrawls | 19.3, 16.7 | 17.6, 19.0 | 1.02 | |
| the next three | 16.3, 16.5, 16.7 | 10.2, 9.3, 9.6 | 0.59 | 0.5, **missed** |
| the servers' share of those | 54% | 8% | | 15% |
| DataNodes' bytes for each byte sent | 3.3, 3.3, 3.3 | 0.24, 0.22, 0.28 | 0.07 | 0.15 |
| core-s a GB if every page is noisy | 45.6, 40.6, 41.0 | 46.8, 47.7, 41.4 | 1.07 | 0.8, **missed** |

In the first two recrawls the workers took 7.0 and 9.7, against 4.1 and 3.4 before. That is [the standby warming up](noisy-cluster.md). Later the ingest processes take 5.4 and the workers 2.0.
Of a noisy crawl the workers take 26 to 30, so no saving in uploads alone can meet that target.

## A tick of small uploads

A young ingest process has a flat profile: parsing is a quarter, and the compiler a fifth. These variants ran side by side, once, on a busy machine.

| tried | result |
| --- | --- |
| Compile a method after 8 calls, not 200 | 363 core-ms a tick for each process, against 452. Kept |
| Only the first compiler | 303, but the loops over web pages need the second. Not kept |
| Compile after 1,000 calls | 458 |
| No markers for small pages | The ingest processes cost 1.35 core-s against 1.14. Not kept |
| A shorter pause before the run from 16 batches on, not 64 | It split the burst of a test in two. Only its floor fell, from 100 ms to 25 |

A pack now waits for uploads that are being parsed, and the leader no longer calls its followers for each upload. Neither was timed by itself.
A warm run starts within 90 ms of the last acknowledgement. From the version's timestamp until a follower shows it takes 130 to 320 ms.

Parsing on executors (`ParseTask`, 89 lines) stays. A team's own Spark need have no ingest processes, and one server would then parse a whole crawl.

## A crash that the trial found

Two of the eight executors crashed 9 s after their start. Their class archive had generated `Species` classes, which have no file. While the guard is installed, Java 17 looks for the file of each archived class that any thread loads.
The archive now leaves those classes out. A small agent reproduces the crash, and is now a test.

The archive of `./deltaforge` does not have the fault. Its one generated `Species` class is listed as unregistered, so Java generates it anew. An agent with a transformer asked for all 6,119 names in that archive, and a demo then ran to its end.

## The figures of both trials

A crawl that refetches 4 billion web pages a day sends 13 TB every half hour, or 11 GB for each of 1,200 workers. We gave that share to workers of 1 core and 4 GiB, as three recrawls of 23,000 [generated web pages](../docs/reference/corpus.md) each, with 2% changed.
DataNodes, senders and servers had machines of their own. `verify` agreed on all four tables at the end of both trials. Each column is one run, with the uploads of `ea18401c`, on virtual machines that differed in speed up to threefold.

| | 8 workers | 30 workers | those 30, warm, with a client that spares slow ones |
| --- | --- | --- | --- |
| seconds to take in and publish 11.5 GB each | 216 | 300 | 220 |
| core-s a GB: workers' machines, with their network's tunnels | 12.3 | 15.8 | 12.0 |
| of those, ingest processes; executors | 5.9; 2.9 | 7.2; 3.3 | 5.7; 1.9 |
| DataNodes | 1.5 | 1.1 | 1.1 |
| servers | 0.9 | 0.6 | 0.3 |
| NameNodes and JournalNodes | 1.4 | 0.8 | 0.6 |
