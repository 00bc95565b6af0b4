# Temporary files bypassed Spark's encryption

**Found by** the author of [the fix for small runs](small-runs-bypass-sparks-encryption.md).

**How it showed.** Under `spark.io.encryption.enabled`, rows lay in the clear in the disk cache, in spools, in copies of uploads and in the buffers for S3. By reading, so did the shuffle plug-in's files.

**Cause.** None of them goes through Spark's block manager.

**Fix.** A process that reads that setting gives each temporary file a random key, which stays in its memory (`LocalCipher`). It uses Spark's own shuffle, and no disk cache. A cache is shared and outlives its process, so its key would have had to come from the store's secret, which executors do not read.

**Test.** `SpoolTest`, `TemporaryCopyTest` and `SettingsTest`, one method each.

**Cost.** Without the cache, runs read the store again for each lookup that the memory does not hold. That was not timed. Ingest processes [came later](an-ingest-process-spools-uploads-in-the-clear.md).
