# A verified backup could not be restored onto HDFS

**Found by** an independent trial of Spark and HDFS.

**How it showed.** `backup` onto HDFS ended with an `IllegalArgumentException` while an inbox file with a colon in its name was pending.

**Cause.** A taken file keeps its name, and HDFS allows no colon.

**Fix.** `Hdfs` writes a colon as U+F03A, and reads it back. That also serves backups that exist already.

**Test.** `HdfsStorageIT.aBackupKeepsTheColonsInTheNamesOfTakenFiles`.

**Cost.** None.
