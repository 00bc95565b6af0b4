# A restored store could not free its full disk

**Found by** an independent trial of the operator's tools.

**How it showed.** The disk filled before the restored store's first clean-up, and `clean` failed.

**Cause.** Only `init` and clean-up made the reserve that a clean-up spends.

**Fix.** `backup` makes it in the copy.

**Test.** `FullDiskTest.aRestoredStoreHasAReserveBeforeItsFirstCleanUp`.

**Cost.** A backup takes 256 KiB more, or 4 MiB on HDFS.
