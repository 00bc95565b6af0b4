# Each new connection read the whole table of sockets

**Found by** a profile of the leader of a local cluster, under 980 uploads at once.

**How it showed.** On four cores the burst took 29 s, and ingest processes took the leader for silent. Half of the leader's CPU time went to reading `/proc/net/tcp`.

**Cause.** A server without tokens asks that table who owns each new connection. The table grows with the connections, so the cost was quadratic. Servers with tokens never read it.

**Fix.** Connections that come together share one reading, which begins after the last of them has arrived.

**Test.** `SocketOwnersTest.theOwnerIsThatOfTheClientsEnd` finds two owners in one reading. [The times](../upload-path.md#on-one-machine) are from a benchmark.
