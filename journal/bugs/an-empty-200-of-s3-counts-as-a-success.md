# An empty 200 of S3 counted as a success

**Found by** an independent trial of stores in a bucket.

**How it showed.** The answer to the completion of a multipart upload ended after its headers. The batch was confirmed without its file, and every later run failed. The same answer to a listing left a folder out of a snapshot, which deleted its records. By reading, it also counted as a delete, and as a store without a file prefix.

**Cause.** The SDK reads an empty body as a result whose fields are all null, and no caller looked at them.

**Fix.** One interceptor, `Evidence`, names for each kind of request the fields that show a success, and has the request repeated without them. Deletes of many keys are no longer quiet, since a quiet success is empty too. A single delete that does not get 204 is read back.

**Test.** The cases with `EMPTY_200` in `S3Contract`, which runs on S3Proxy, MinIO and rclone.

**Cost.** The answer to a delete lists its keys.
