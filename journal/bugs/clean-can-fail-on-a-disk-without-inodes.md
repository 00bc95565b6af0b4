# `clean` could fail on a disk without inodes

**Found by** an independent trial of the local disk.

**How it showed.** If the next entry of the retention log started an epoch, every `clean` failed.

**Cause.** That needs two inodes. The reserve had one, and the staged folder kept it.

**Fix.** The reserve has four, and a staged folder is deleted if the disk is full.

**Test.** `FullDiskTest.theReserveHasInodesForACommitThatStartsAnEpoch`.

**Cost.** None measured.
