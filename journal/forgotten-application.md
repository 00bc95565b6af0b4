# An application that its master forgot

Versions once stopped for 216 s after all faults had ended. The logs said "Attempted to re-register application at same address", and
the first guess was that a new driver had the port of a dead one. A fresh port for each driver would then have been the cure.

It was one driver, registered twice. A driver asks all masters at once. One answered, and died. The other had been frozen, and
answered the same request when it woke, eight seconds later, under another id. The next master recovered the first record, refused the second for
its address, heard from the driver under the second id, and dropped the first for its silence. Nobody told the driver, so each run
waited a minute for executors, and after three the leader resigned.

Spark has other ways to that end: a registration during a recovery, a driver that is cut off for the five seconds of one, a deposed
master that strikes out a record. So we do not prevent them one by one. The driver asks the leading master whether it is listed, twice a second while it has
no executor and otherwise every five, and stops its application after five misses. A run that has had no executor for 15 s stops it too. The next run starts another.

"No executor while workers have free cores" would be the better test. But over RPC a master tells only who is registered, not what they use.

The same reading found that an earlier leader's application was known by its start time, which comes from the clock of whichever
master took it. After a master with a fast clock, a frozen leader would have kept every core. Now any listed application ends its namesakes,
when it starts and whenever it has no executor.

`StandaloneIT` takes the application out of a master's records. Before the change it waited until its time limit.
