# A ZooKeeper secret that was set later closed nothing

**Found by** an independent trial of nodes and ZooKeeper.

**How it showed.** After a restart with `DELTAFORGE_ZOOKEEPER_SECRET`, a client without it still had the leader export the kept input.

**Cause.** The nodes of the earlier, open election kept their access lists.

**Fix.** The election's name depends on the secret, so a new secret starts on new nodes.

**Test.** `ElectionPlaceTest.strangersAreShutOutWithoutASecretAndAfterEachChangeOfIt`.

**Cost.** See [the fix that renamed the election](an-open-zookeeper-passes-by-tokens-and-export-root.md).
