# Clean-up aborted no unfinished upload on MinIO

**Found by** an independent trial of the clients' record.

**How it showed.** An old multipart upload outlasted 34 clean-ups.

**Cause.** MinIO takes the prefix of such a listing for a whole key. Only one of our two listings knew that.

**Fix.** Both use the one in `UnfinishedUploads`.

**Test.** `S3Contract.anUnfinishedUploadIsAbortedOnlyIfItIsOldAndTheStoresOwn`, in `MinioIT`.

**Cost.** On MinIO such a clean-up lists the bucket's unfinished uploads five times.
