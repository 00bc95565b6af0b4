# An open file on HDFS was accepted without most of its lines

**Found by** independent trials of Spark and HDFS and of sending data (also as `unclosed-hdfs-file-is-accepted-cut-short`).

**How it showed.** A producer had synced 1,000 lines and not closed the file. `submit` accepted 10, and as a snapshot deleted the other records.

**Cause.** The NameNode's length of an open file lags, that many bytes were read, and only files in the inbox were checked for a writer.

**Fix.** `FileSources` refuses every file at a URL that has a writer, or whose status after the parse is not what it was before.

**Test.** `RemoteFilesTest.anOpenFileIsRefusedWhereverItLies` and `aFileThatGrowsWhileItIsReadIsRefused`.

**Cost.** Three more calls to the NameNode for each such file; not measured. A dead producer's file is refused until its lease is recovered.
