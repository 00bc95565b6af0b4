# A flipped bit in the shuffle was published

**Found by** an independent trial of Spark and HDFS. `refused-run-leaves-a-wrong-answer-for-good` and `damaged-shuffle-file-quarantines-a-sound-record` show the same bug.

**How it showed.** One bit was flipped in an executor's shuffle file. In a row's partition, it published two rows for one key. In a value, it had a costly map's wrong answer saved for good, or a sound record quarantined.

**Cause.** Shuffled rows had no checksum, since the audit compares digests. But a digest leaves out the partition, and the job's code has seen the rows by the time of the audit. Local spills, tasks and results had none either.

**Fix.** Bytes are checked before they are used. Spark's shuffle is compressed for the checksums of its frames, and the plug-in has a CRC32C for each record; a mismatch is a failed fetch, so Spark makes the output again.
Bundles, tasks, results and the pages of a `Spool` have a CRC32C too. If retrying the task does not help, the run starts again, at most twice.

**Test.** `SparkRunnerTest.aDamagedShuffleFileIsMadeAgain`, `BundleWriterTest`, `SpoolTest`, and `DamageTest.aRunWhoseSpilledBlockIsDamagedStartsAgain`.

**Cost.** A pass of CRC32C over what is shuffled or spilled, and without the plug-in one of LZ4; not measured. Only temporary formats change.
