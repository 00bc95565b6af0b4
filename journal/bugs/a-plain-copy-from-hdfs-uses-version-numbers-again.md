# A plain copy from HDFS to a local disk used version numbers again

**Found by** an independent trial of [the fix for plain copies](a-restored-plain-copy-uses-version-numbers-again.md).

**How it showed.** A store was saved with `hdfs dfs -get`. The copy gave its next version a number that the original had used.

**Cause.** A local store did not know HDFS's kind of mark.

**Fix.** It counts one as a mark that does not fit. That mark is now an empty file, since some tools drop empty folders.

**Test.** `PlainCopyTest.aCopyWithTheMarkOfHdfsIsACopy`.

**Cost.** None.
