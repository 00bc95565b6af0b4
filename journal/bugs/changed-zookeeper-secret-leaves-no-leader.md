# A changed ZooKeeper secret left no leader

**Found by** an independent trial of nodes and ZooKeeper.

**How it showed.** After a restart with another `DELTAFORGE_ZOOKEEPER_SECRET`, the servers accepted batches, but none led.

**Cause.** The nodes that outlast a session admitted only the old secret.

**Fix.** The election's name depends on the secret.

**Test.** `ElectionPlaceTest.strangersAreShutOutWithoutASecretAndAfterEachChangeOfIt`.

**Cost.** A few small nodes of each earlier secret stay in ZooKeeper. See [the fix that renamed the election](an-open-zookeeper-passes-by-tokens-and-export-root.md).
