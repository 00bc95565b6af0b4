# A replay that published nothing dropped a lapse

**Found by** a reading of the code, and then shown by a test.

**How it showed.** A job without an order went live, and then the very job of the backup again. After a replay, a line with a lower value was dropped, which the old store would have taken.

**Cause.** A lapse that no batch followed went only into the versions of the replay's runs. There is none if the job is the same, or a check holds it.

**Fix.** The replay then publishes a copy of its newest version, with the lapse.

**Test.** `ReplayedOrderTest.aReplayKeepsALapseThoughTheBackupsJobHasReturned` and `aLapseReachesTheBackupOfAnEmptyStore`.

**Cost.** One more version in such a restore.
