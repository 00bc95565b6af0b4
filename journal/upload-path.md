# From an upload's first byte to its run's first order

**The problem.** [On 500 machines](where-the-time-goes.md) a tick's 980 uploads took 3.35 s, and the leader then prepared for 0.73 s, while the workers were 76% idle. The check of the build's files took 63 s.

**The path now has half the files, under half of their calls to the NameNode, and about half the calls in a row. On 32 machines with a healthy NameNode that gained nothing,** because there the last upload waits for a slow DataNode. With 10 ms added to the NameNode's answers, the run began a tenth sooner.
We expect more on 500, where the NameNode was a queue. That is not measured.

## The count

We logged each call to the NameNode on a local cluster, and delayed it by 20 ms. Six uploads of 2.8 MB were then acknowledged after 1.5 to 1.9 s, and afterwards after 0.9 to 1.0. Each row is one change's own gain, in calls.

| step | before | now | the change |
| --- | --- | --- | --- |
| an upload begins | 3, shared | 3 | |
| files for a machine's two uploads | 2 | 1 | A pack takes uploads of up to 4 MiB, not 2 |
| calls for each file, after the parsing | 4 | 1 | The pack is opened while its members are parsed, which hides two. [The writer no longer asks for the replicas](early-files.md) |
| the leader looks at the schemas and the holds | 5, shared | 3 | The second look at the schemas is left to batches whose guards take long |
| a commit holds up the next for | 18 | 6 | Its witness is left beside the next commit (5). A commit that follows at once does not look for the head (3). Its file is opened as a batch queues (2). A put asks less (2) |
| the witness, which its own batches still wait for | 5 | 4 | |
| the scheduler polls, after the last commit | 4 to 6 | 0 | It goes by its own commits for 250 ms |
| the run reads its entries back | 1, and reads | 0 | The process keeps the bodies that it wrote, until a run takes them |
| it locates 980 files, 16 at a time | 61 | 0 | A writer reports its file's holders with the batch |
| it confirms the logs, and looks for cancellations and damage | 15 | 15 | |
| a batch in the inbox, for each file | 7, and a connection to each DataNode | the same, 16 at a time | |

An upload is acknowledged after the same steps as before: three synced replicas, the entry and its witness. To skip the look at the head is the same as to sleep after it, which [the log allows](logs.md). A commit that adds no entry still looks, since nothing else would show that its view was current.

A pack's name has its count of members, so opening it ahead is a guess. A file that does not fit is deleted. Only the first pack after a quiet second is guessed, so a steady stream wastes nothing.

Three smaller changes were not timed alone. The callers of a shared step no longer wake through one monitor. The leader's own fences no longer count as a rival's entries, after which it paused for up to 0.1 s before each of 64 commits. And many small files of the inbox are dealt out in groups of 16 or more, where 4 MB of them went to one process.

## On one machine

A local cluster had 8 workers on 16 quiet cores, and each call to the NameNode was delayed by 5 ms. Markers were off, as they are for small pages beyond 128 workers. Each worker took two uploads of 2.9 MB, and a figure is the median of nine ticks.
The builds took turns, and `verify` agreed each time. The first of three runs of `64199be5e` overran our time limit, so it has two. `8bc9fe322` also has other changes of that day, and the scan that we [removed later](#on-32-machines).

| | `64199be5e` | `8bc9fe322` |
| --- | --- | --- |
| the last acknowledgement, s | 0.80, 0.83 | 0.70, 0.79, 0.73 |
| the run's first order, s | 1.00, 1.02 | 0.84, 0.94, 0.88 |
| from there to the map, s | 0.116, 0.114 | 0.121, 0.133, 0.140: **worse** |
| calls about the uploads' files | 64 | 30 |
| core-s until the last acknowledgement: ingest processes; DataNodes | 1.70, 1.83; 0.69, 0.61 | 1.63, 1.69, 1.61; 0.57, 0.60, 0.54 |
| 200 small files in the inbox are accepted, s | 21.9, 21.3 | 5.4, 5.8, 5.2 |
| 400 tiny uploads at once, [without tokens](bugs/new-connections-each-read-the-table-of-sockets.md) or the delay, s | 3.0, 2.9 | 0.89, 0.96, 0.84 |
| core-s a GB of noisy web pages, on 4 other workers: the eighth recrawl | 10.1, 10.3 | 10.2, 11.6, 10.5 |
| the same, the first recrawl | 18.6, 19.0 | 17.9, 20.8, 18.0 |

The noisy pages are `qa/benchmarks/run recrawl --ignore-noise --pages 6000 --loads cosmeticx8 --workers 4 --partitions 64`. Each recrawl brings a worker 0.25 GB, so only the first quarter of a GB costs over 16.

## On 32 machines

**The question.** A shared pack halves the NameNode's work, but makes the first upload wait for the second, and sends 6 MB after the parsing instead of 3. On one machine the replicas cross no network. Does that trade pay on separate machines of one core, and what do the calls cost with real round trips?

Two clusters shared 32 workers, and three servers and three control machines of 2 cores. They took the same ticks in turn: two uploads of 2.9 MB on each worker. The new build was `112749736`, with a shared pack written in one piece. Figures are medians and ranges, in seconds.
We gave the machines back before `verify` had ended, so these runs' answers were not checked.

| | old, 10 ticks | new | old, 6 ticks with 10 ms added to the control machines | new |
| --- | --- | --- | --- | --- |
| the median acknowledgement | 0.88 (0.78–1.02) | 0.85 (0.74–0.94) | 1.66 (1.61–1.94) | 1.44 (1.35–1.77) |
| the last | 1.41 (1.08–1.75) | 1.40 (1.15–1.81) | 2.50 (2.34–2.91) | 2.34 (1.91–2.78) |
| the run's first order | 1.57 (1.24–1.97) | 1.55 (1.28–1.98) | 3.12 (2.89–3.46) | 2.81 (2.41–3.25) |
| the scan takes | 0.21 (0.15–0.29) | 0.26 (0.15–0.34) | 0.27 (0.16–0.31) | 0.33 (0.24–0.43) |
| a tick's core-s: ingest processes; DataNodes | 15.1; 5.1 | 14.7; 4.6 | 14.4; 5.0 | 14.5; 4.6 |

An earlier 16 ticks, with the pack in three pieces, gave 1.56 against 1.37 for the first order. So the healthy gain is within the noise.

Samples of the waiting threads showed where a typical upload's 0.9 s goes: 0.05 to begin, 0.13 to be parsed, 0.37 for its pack, and 0.33 to be accepted.

- **Our guess that commits wait for the NameNode was wrong here.** A call took 4 ms. Of a commit's time, 78% went to the entry's own pipeline, through five DataNodes that were busy with the packs.
- **The last upload is one whose pipeline crosses a slow machine.** Its write is hedged after 0.75 s. At first a pack of 6 MB had three pieces, of which the later two were hedged only after 1.5 s, and one tick took 2.55 s. So a shared pack is now one piece.
- **The scan became slower,** since it waited for the whole pack to be prefetched. That stays so. `32b32e728` read the keys first, and loaded a file of over 4 MiB while the changes were detected, for one more call to open it.
  On four shared cores, in turns, the stages up to the map then took 0.19, 0.14 and 0.10 s, against 0.13, 0.13 and 0.15. So we removed it. It may yet pay on separate machines, where we did not try it.

## The CPU time

On those machines a worker spent about 0.1 core-s on its 17 MB of uploads, of a tick's 0.4: half to parse them, and a quarter to write the pack. Unpacking zstd is a quarter of a warm parse, and nothing else has over a tenth. So we changed no parser.
The copy from memory into a shared pack adds 4 ms. The replicas remain: to avoid them takes markers, which would cost 480,000 questions a tick on 490 owners, at [0.3 core-ms each](wide-ingest.md).

The fixes between 0.4.0 and `64199be5e` did not slow a lone server's uploads. In one run each of `qa/benchmarks/run refreshes --against`, where both take each batch in turn, eight warm recrawls cost 0.98 of 0.4.0's with small pages and 1.02 with web pages. Their waits were 0.99 and 1.05.

## What stands in the way

| | why it was left |
| --- | --- |
| The slowest pipeline: 0.55 s from the median upload to the last | An earlier hedge for packs should cut it, but copies more while all are busy. Only many machines can set that delay |
| An entry's five replicas lie on busy workers | DataNodes of their own for the logs would be a new role |
| The 15 calls before a run: 0.06 to 0.15 s | The order of the three confirmations carries the rules of deployments. Side by side they would save six |
| Starting the run while the last commit is under way | A producer that sends its next batch on each acknowledgement would have its burst split into several runs |
| Scanning batches as they are accepted | At most the scan's 0.2 to 0.3 s, on the cores that the last packs are waiting for |
| The parsing of a build's files | It reads them from any machine, in cold processes, and hedges no slow group. Only the leader's part was shortened: 6,900 calls in a row, for 980 files |
