# A wrong clock shortened Iceberg's `grace`

**Found by** reading the code.

**How it showed.** With a list of unused files that a slow clock had dated, the next sweep deleted them at once. A running query would have failed.

**Cause.** One leader dated the list, and another compared that with its own clock.

**Fix.** The storage's times of the list and of the newest snapshot must also lie `grace` apart. If the lake is on the leader's own disk, both clocks are one.

**Test.** `IcebergFolderIT.aSweeperWithASlowClockShortensNoGrace`.

**Cost.** Two more requests in a sweep.
