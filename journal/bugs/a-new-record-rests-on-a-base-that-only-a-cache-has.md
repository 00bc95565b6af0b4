# A new record rested on a base that only a cache had

**Found by** reading the code, in an independent trial of Spark and HDFS.

**How it showed.** In a test, a blob file was destroyed in the store, and a record was still kept as a difference from the cache's copy. With its upload and that copy gone, it would be lost.

**Cause.** The base was read through the cache, and so was the dictionary with which new bodies are packed.

**Fix.** Once a difference is worth keeping, the base is read from the store too. If it is damaged there, the record is written whole. New bodies take the dictionary from the store, and its damage stops the run, as on one machine.

**Test.** `CachedFilesTest.noNewRecordRestsOnABodyOrADictionaryThatOnlyTheCacheHas`.

**Cost.** On a cluster, one read from HDFS for each record that is kept as a difference, and up to two of the dictionary for each task. Not measured.
