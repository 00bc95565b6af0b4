# The server

**Partly replaced** by [Electing the leader through the store](store-election.md).

All figures are from one 32-core machine that other builds and tests kept at a load of 80 to 180. They show which way
a change went, and little more.

## How servers reach the leader

A run may be asked of any server, and must outlive a leader that dies or freezes in it. To forward the request over HTTP
would need an advertised address, trust between servers' certificates, and a way to notice a frozen peer. That was not
built. Instead the order is a ZooKeeper node, which whichever leader finishes first overwrites with the reply. A new
leader finds the old one's orders with no further code.

On a cluster of real processes the leader was frozen 1.5 s into a full run. Another was elected 3.2 s later, and the
waiting request was answered after 38.6 s in all, of which the new leader's run took 22.6 s. The other 11 s or so lie
between its election and its run, when it starts Spark for the first time. That is the next thing to shorten.

That trial also showed a run in progress long after its end, with the old leader's figures. A deposed leader can
announce as it wakes, so now the leader corrects the board whenever it differs from its own last word.

## Noticing a batch at another server

At first the leader looked at the log every 20 ms. On local disk that idles at 1.5% of a core. The guess that HDFS would
be as cheap was wrong: 11% of a core in the leader, and 7% in the NameNode. Now servers post arrivals to ZooKeeper, and the
poll is every 500 ms, for commands that write to the store itself. The idle leader took 2.6%. Without ZooKeeper the fast poll stays.

A one-page change on a warm local server with 50,000 pages, from the first byte until a waiting reader saw the
version: median 82 ms, worst of 60 158 ms.

## Reads

One key, 128 connections. The suspect was the hand-off to the thread that confirms the head, which exists to give that
call a deadline. But naming the version, which skips it, gave the same 6,700 reads a second. Thread dumps showed readers
queueing at one file's lock. With small ranges kept in memory: 11,300 a second on 8 cores, p99 91 ms. The goal of 50,000
was not shown.

## Reads during uploads

1,200 uploads of 7 MB at once were all accepted in 42 s, on 8 cores and a heap of 4 GiB. But readers stalled, although they
have their own threads, and so did `/healthz`. With 600 uploads, and 4 readers of one key:

| | readers' p99 |
| --- | --- |
| every upload copies its bytes at once | 4.2 s, 4.8 s |
| as many copy as there are cores, and a slow client gives up its turn | 2.1 s, 2.1 s |
| the same, after an earlier burst had started the threads and warmed the code | 0.8 s |
| the same, with G1 in place of the parallel collector | 1.4 s |

The turns stayed. The collector's pauses were up to 0.5 s each. This is still far from 100 ms, and needs a quiet machine.

## Small things that tests found

- Javalin drops a query value that is badly encoded. `?key=%zz` lost its key, and read the whole table. The query is now parsed strictly.
- Refusing a large upload at once gave a client that writes before it reads only a broken pipe. The rest of the body is
  read and dropped first, for at most 64 requests at a time.

## Damage that only a reader meets

A run reads only the state that its changes touch, so a damaged table could fail its readers for ever. Now the server that meets it orders a
repair. A plain full run would not do: three servers would order up to three. So the order names the file, and the leader does nothing if the latest
version no longer has it. A repair publishes what is pending, also under `--every off`.

## The limits and delays of release 0.3

With `now`, a burst of uploads makes one run. The leader waits until uploads pause for an eighth of the last run's time, or a second at most. A steady stream is cut off after twice that run's time, and no batch waits over 30 s.
Except with `off`, a failed run is retried after a pause that doubles from half a second to 30 s, or longer after a costly failure.

On a local disk under Linux, inotify tells the leader of other processes' work. Elsewhere the leader polls: for deployments every second, and with `now` for batches every 20 ms, or 500 ms with `--elect`.

On SIGTERM a server hands over, answers 503 to those who wait for a run or a version, gives other requests 5 s, and exits with 0. An interrupted run loses nothing.

| the leader | is replaced |
| --- | --- |
| ends, or is killed | at once |
| freezes, loses its machine, or alone loses the storage | after 4 to 5 s, plus a quarter of its run's or build's age, up to 30 s more |
| alone has writes that hang | 20 s later than that |
| hears none of its executors | after 6 s and a quarter of its run's age, with a standby; otherwise within a minute, but a new leader only once in ten |
| fails three runs in a row for lack of the storage or Spark | at once |
| loses only its links to the other servers | never |

Outside `/v1`, `/metrics` is for Prometheus and needs the read token. Without a token, `/readyz` shows that the store is reached, and `/healthz` only that the process answers. Its header `DeltaForge-Process` reveals a restart, and `DeltaForge-Holds` says whether the server still has the request with your `DeltaForge-Request` id.

**Large batches.** Stage the files from many machines at any servers, and send the receipts within a day. With `DeltaForge-Resendable: true`, unchanged bodies are not written. If other batches then change those keys, you may get 410: stage again without the header. After a restore, a receipt whose file is lost gets 503: stage that batch again.

**Limits.** A server holds 2,048 uploads at once. It sends one large stream for each 32 MiB of heap, from four a core up to 256, and other streams get 429 after 30 s. Large pages share a quarter of the heap. Uploads, reads and streams queue separately.

A batch gets its id before it is first sent, so no retry can double it. Requests have no time limit. The client leaves a server that neither moves bytes nor answers `/healthz`: after 2 s for a read, 5.5 s otherwise, and later on slow links.
Once every server has failed, the client keeps trying for two minutes. After `UNAVAILABLE` a batch may have been accepted, so repeat it under its id.
A gateway's own error, such as a 403, is `UNAVAILABLE` too for a write. A gateway must pass on `Content-Type` and our headers, with chunks or a length.
