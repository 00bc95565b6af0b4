# A cluster could not start in a folder with an accent

**Found by** an independent trial of other platforms.

**How it showed.** Each ZooKeeper ended with "myid file is missing".

**Cause.** The launcher wrote `zoo.cfg` in UTF-8, and ZooKeeper reads Latin-1.

**Fix.** Generated properties are ASCII, with escapes.

**Test.** `GeneratedSettingsTest.aPathWithAnAccentIsReadBackAsZooKeeperReadsIt`.

**Cost.** None.
