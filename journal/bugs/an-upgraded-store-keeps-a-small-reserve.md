# An upgraded store kept a reserve that is too small for HDFS

**Found by** an independent trial of the operator's tools, by reading.

**How it showed.** An earlier build's 256 KiB frees no whole block, so `clean` could fail on a full HDFS.

**Cause.** The reserve was made only if it was missing.

**Fix.** A smaller one is replaced.

**Test.** `FullDiskTest.aReserveThatAnEarlierReleaseMadeSmallerGrows`.

**Cost.** None.
