# An ingest process spooled uploads in the clear

**Found by** the author of [the fix for temporary files](temporary-files-bypass-sparks-encryption.md).

**How it showed.** Under `spark.io.encryption.enabled`, its copies of uploads and its buffers for S3 stayed plain.

**Cause.** It reads no settings of Spark's.

**Fix.** The leader's answer to its report says whether the leader encrypts its temporary files. That comes before any client is told of the process.

**Test.** `RosterTest.aProcessEncryptsItsFilesIfTheLeaderDoes`.
