# `repair --give-up` reopened a log's slot

**Found by** an independent trial of the operator's tools.

**How it showed.** HDFS lost an entry in the middle of a log while a server was paused. After `--give-up` that server took the entry before it for the newest. It served an old version for good, and a consumer that it confirmed was lost.

**Cause.** [An earlier fix](a-lost-log-entry-stops-repair-and-backups.md) deleted such entries, but a process finds a log's end by the first empty slot after the one that it knows.

**Fix.** The entry is replaced by an empty file, in one step. Its slot stays filled, and it reads as damaged. `repair` counts it as missing, so a later backup can still supply it.

**Test.** `RepairCommandTest.aProcessThatSleptFindsNoHoleInALog`.
