# Slow workers, lost workers, and full disks

Three things went wrong on virtual machines of 1 core and 4 GiB, and none had shown on one big machine.

1. A build on 5 workers never finished. We had set Spark's timeouts to 4 and 8 s, so that a frozen worker would cost a tick
   little. But Spark takes a connection for idle while one big block comes in. Every fetch of 340 MB died, and the maps ran again for ever.
2. A build waited for the slowest machine: 53 s for one task, against a median of 30 s.
3. The disks peaked at 22 of 23 GB, of which shuffles, spools and batches took 10.

The figures below are from one machine of 32 cores, with a load of 20 to 60 from other work. Each is one run.

## Patience that follows the stakes

No fixed timeout suits both a tick and a build. Giving a worker up costs about as long as the run has taken so far, so
patience is 5 s and a quarter of the run's age, up to 45 s. Those constants are reasoned from the targets, not tuned. Spark's own timeouts
are now two minutes, and only a backstop. Executors send a light pulse each second, and count the bytes on each connection.

Spark leaves a task that fetches from a lost executor waiting. We cancel the stage's job and submit it again, which keeps the
finished tasks. Killing just the blocked ones would waste less, but the driver cannot see which they are. ([Since changed](damaged-network.md): no stage is cancelled now.)

`webindex`, 220,000 pages, 3 workers, HDFS:

| | no fault | fault | |
| --- | --- | --- | --- |
| a tick, with an executor frozen just before | 0.6 s | 6.4 s | it had been 8.8 s, on a busier machine |
| a full run, with an executor paused for 7 s, 17 s after the command | 21 s | 27 s | nothing was retried |
| a full run, with an executor killed, 19 s after the command | 21 s | 37 s | 11 of 36 tasks ran again |

That last run showed two faults of ours. A healthy executor was benched, most likely for failing to reach the killed one after the driver had
already heard of its end. And 189 MB of the killed one's shuffle files stayed, since Spark deletes those only when the application ends.

## Finer lanes for full runs

Six workers, whose tasks sleep for 0.8, 1, 1, 1, 1.2 and 1.8 times their share of 12 s. A perfect balance would take 12.8 s.

| lanes for each home | stage | lanes run away from home |
| --- | --- | --- |
| 1 | 21.6 s | 0 of 6 |
| 2 | 14.5 s | 1 of 12 |
| 4 | 16.3 s | 1 of 24 |
| 8 | 13.7 s | 4 of 48 |

Four lost to two because the slow worker began its third task just before the others fell idle. The stage can always end
one slow task late, so only the bound falls steadily. We take up to eight, and 1,024 lanes in all, as the exchange grows with their square.

Incremental runs keep one lane for each home, however big they are. We expect, but did not measure, that a stranger's cold probes would
take longer than the home's turn. So a run that `auto` makes full only after the sieve is not evened out.

## Disks

Spark's writer sorted parcels that we could hand over in order, and spilled big output to do it. Now a shuffle file is written
once. Shuffles that have been read are needed only after a loss, so they go early when a disk is tight. Spark could then remake all of
them, but every task would write its state a second time, on disks that are short already. The run fails instead, and its files are deleted.

Executors now ask with their pulse which shuffles to delete. Before, the driver called every executor for every shuffle.
The first version of that answer was a class of ours, which Spark's RPC could not load where our jars are shipped. Every executor died at its first pulse.

## The driver is not the limit at 250

We expected Java serialization in the driver to be the cost of a wide tick. We ran a two-level word count on 250 lanes in local mode, 2,500 tasks
a tick with the relays, and took each thread's processor time over the last six of twelve ticks:

| µs a task | as it is | descriptions serialized ahead, on other threads |
| --- | --- | --- |
| launching, on one thread | 181 | 176, and 46 on the others |
| the stages' event loop | 128 | 135 |
| reading results, on a pool | 180 | 202 |
| listeners | 111 | 115 |
| the engine: describing tasks, the ledger, the commit | 16 | 19 |

That is 0.6 ms a task, and under 50 ms of serial work to launch a stage. Serializing ahead (commit 88e0e1a) gained nothing, and was
removed. Local mode has no network, and this job's tasks name fewer segments than `webindex`'s, so read these as a floor.

The NameNode saw about 140 client calls for a tick and its merges on 3 lanes and 12 parts: 23 files made at three calls each, 31 look-ups of
blocks, and the rest for the logs and clean-up. One cost still grows with the square of the lanes: each executor reads every
sender's sizes for each shuffle. Local mode does not show it.
