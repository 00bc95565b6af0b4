# Workers as full as Kestrel's

**The question.** Each of Kestrel's workers holds 3.3 million pages. Does a tick stay within 20 s when a worker's state no longer fits its memory, and the store is on other machines?
And what does a read cost when the tables are ten times a server's memory? One machine cannot say, since its page cache would hold everything.

**The trial.** 53 million small pages, on 16 workers of 1 core and 4 GiB, with 24 DataNodes apart, and three servers and three control machines of 2 cores. All were virtual, and differed in speed up to twofold.
A tick was 96 uploads with 1.1 million pages, of which 22,000 had changed. The build's run took 1,546 s. Then the workers and servers were upgraded in place.

| | ticks | acknowledged, s | run, s | freshness of the slowest upload, s |
| --- | --- | --- | --- | --- |
| `fcf44a6b` | 2 to 8 | 12 to 25 | 10.5 to 18.7 | 25 to 42 |
| with resident workers and datagrams for fingerprints; just restarted | 12 to 18 | 6 to 24 | 89, then 26, then 11.5 to 17 | 94, then 51, then 23 to 32 |
| the same, warm | 19 to 34 | 4.7 to 8.2 | 10.9 to 18.1 | 18.4 to 24.9, with a median of 20.6 |

**So the target of 20 s is missed, by a quarter in the worst tick.** Resident workers have since been removed. A warm run's tasks computed for 3 s a worker. The rest is waiting for the disk, and for the slowest machine.

- **Memory goes to heaps and not to files.** After the build the executors held 2.5 GB and the ingest process 0.5, which left 0.6 GB of page cache for 7 GB of state.
- **Read-ahead.** These machines read 8 MiB ahead, and a worker read up to 330 MB/s in a run. With 16 KiB, four runs took 10.9 to 11.5 s. We went back to 8 MiB for two minutes, and the fourth to eighth runs from then took 15 to 18 s.
  Linux fixes the amount when a file is opened, which would explain that lag, but the cache was filling up too. So this is a lead. A cached page is now checked with one read and not two, whose own gain we did not measure.
- **After all workers had restarted, their caches filled anew** for four minutes. We did not find out why the old copies did not serve.
- **The standby's three rehearsals** took about as much CPU as the ticks beside them.

**The tables were not verified.** `verify` is not sliced, and uses three quarters of the workers. Its 12 tasks each needed more than the 22 GB of scratch that they had, though the build had fitted. Every run passed its audit.

## Reads

Two readers each asked for 500 keys a second, drawn evenly from 400,000 URLs, one from `inlinks` and one from `pages`, with `at_least`. The servers had 8 GiB of memory and 8 GiB of cache, which filled.
With the tables [divided among them](../docs/operations/sizing.md#tables-that-outgrow-a-server), the median was 8 to 10 ms and the p99 97 to 110 ms, over three minutes of ticks. A round trip took 2 ms, and the servers' machines were about half busy.
That misses 10 ms by far. We did not run it undivided, or with caches that hold the whole tables, so the gain of dividing is not measured.
