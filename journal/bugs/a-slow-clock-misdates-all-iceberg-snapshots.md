# One sync under a slow clock misdated all Iceberg snapshots

**Found by** an independent trial of the documented limits.

**How it showed.** After a sync on a machine that was two hours behind, a query as of version 1's time got version 3.

**Cause.** Times ahead of the machine's clock were taken for the wrong ones, and put back to that clock.

**Fix.** They are put back only to the time of their metadata file, by the storage's clock. If that is ahead too, the sink stops and says so.

**Test.** `IcebergFolderIT.aMachineWhoseClockIsBehindTheStoragesMisdatesNothing`.

**Cost.** On a local disk, a sync under a fast clock now stops the sink until someone touches that file.
