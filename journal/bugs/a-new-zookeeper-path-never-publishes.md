# A new ZooKeeper path never published

**Found by** an independent trial of the known losses and hangs.

**How it showed.** With `--zookeeper host:2181/copy`, a server accepted batches and answered every run with 503.

**Cause.** ZooKeeper's client does not make the path at the end of a connect string.

**Fix.** The path goes in front of the election's name, and is made with it.

**Test.** `ElectionPlaceTest.aMissingPathIsMadeAndCanBeShared`.

**Cost.** None.
