# Packs, one committer, and ingest processes

**The problem.** Every byte passed through three servers, each upload cost a folder and a file, and the servers raced for each slot of the batch log. Eight racing processes accepted 32 batches a second, and one alone 1,275.

**The design.** An upload has two halves. Any process *reads* it: it parses the lines and makes them durable. One server *accepts* it: it runs the guards and commits. `UploadReader` and `Acceptor` are those halves, also within a lone server.

## Where to cut

| option | verdict |
| --- | --- |
| Forward only the commit | Each worker would follow the batch log for receipts and guards: 1,200 readers of every entry. A guard must hold at the batch's very place, so it cannot run far from the committer |
| Send the receipts of staged files | To adopt a staged file takes a listing of all uploads in each commit, and a folder for each file |
| Take uploads in the executor | A record that kills the executor would stop them, and stock Spark gives executors back when idle |
| **A process of its own, with two calls to the leader for each upload** | Chosen. It reads no batch log, and at rest makes one call in 5 s |

Only the last was built. Snapshots and archives with revisits go to any server, and so still race, because their guards read many keys. Revisits [have since moved to the leader](revisit-owners.md).

## When a pack may go

The first design deleted a pack once it was behind the upload fence. But that fence trails by a day, for the sake of staged files, and a day of packs is 48 ticks. A second, quick fence would have cost commits, and would have refused uploads that wait under a hold.
So a pack's name says how many members it has, and entries count them. An id is accepted once, so a full count proves that nobody can name the pack again. Batches that may well be refused share no pack.

## What we met on the way

- **A copy of a store has the same secret.** An ingest process on the copy could have had the original acknowledge files that it lacks. A server therefore looks for each process's first pack, and for that of any upload which began elsewhere.
- **A small heap must give no verdict.** Refusals are final, so an ingest process answers 503 to a record that only its heap rules out.
- **A second server's failure is no verdict either,** since the first may yet commit. The reader deletes its file only after the answer of the only server that it asked.
- **Archived ids were read under the log's lock,** three times for an upload, and thread dumps showed commits waiting for that. They are now read as the upload begins, sixteen at a time. That change was not timed by itself.
- The pause that gave other writers a turn is now taken only if one has written lately.
- The first fault campaign reported four batches as never taken. Its new writers had recorded them, failed to list the ingest processes, and forgotten them. With that corrected, and the same seed, every promise held through 21 faults on ingest processes and the leader, and 3,179 batches.

## A process that outlives its store

An independent review found two ways to lose an acknowledged batch, and a test shows each.

- A process on a plain copy of the store was given files of the inbox, and wrote their parts to the copy. The server now looks for one file of each answer, and parses the group again without it.
- All servers stopped, the disk was rolled back, and the ingest process ran on. It had cached version 1, the store made another version 1, and so a marker named a body that did not exist.

| option for the second | verdict |
| --- | --- |
| The launcher restarts a process that the servers reject | Built first, in f3701c57. It missed TLS, `node`, processes started by hand, and a rolled-back disk, which keeps its secret |
| Compare the ids of versions | Deployments and the owners of fingerprints are cached by number too, and each would need its own check |
| **A generation, which followers take over from the leader** | Chosen. It changes once all servers have stopped, and a process of another generation gets no work until it has opened the store again |

That took about 100 lines, and no further call for an upload. After a restart of all servers, the processes answer 503 for a few seconds, and their caches are cold.

## Measurements

On a local S3 server with Amazon's latency, one server took a warm tick of 990 uploads in 19 packs and 9 log entries. Accepting them cost 426 to 582 requests, and the whole tick 610 to 784. Those uploads had two pages each.
Where each of 990 workers takes one upload, each writes its own pack.

On 32 quiet cores, a local cluster of 8 workers accepted 1,187 batches a second from 1,000 senders, while it published them, and `verify` agreed. That is one run of 25 s, after 20 s of warm-up.
Half were acknowledged in 0.7 s, and 99% in 2.3 s. A batch cost 16 core-ms: 7.6 in the ingest processes, 4.1 in HDFS, 3.4 in the servers and 1.0 in runs. A profile of an ingest process was flat.
Over ten minutes, in one run of `e26cdd29` on a contended host, it accepted 1,070 a second at 13 core-ms each, and 99% within 2.5 s.
The build before was not measured beside it, nor were packs and the one committer measured apart.

**Ingest processes start cold.** With 16 workers and 200,000 pages, in one try each, the first tick after the build took 4.2 s, where it took 2.7 s before. Three later turns with 400,000 pages did not show that: 2.7 to 2.9 s, against 2.9 to 3.3. [Warm ticks](standby.md#results) cost what they did.
