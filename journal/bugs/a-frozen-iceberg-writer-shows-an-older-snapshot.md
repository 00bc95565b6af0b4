# A frozen Iceberg writer showed an older snapshot

**Found by** an independent trial of the Iceberg sink.

**How it showed.** A writer froze after checking its base, and the folder was restored. Its file then became the newest.

**Cause.** The write had no condition on its base.

**Fix.** The file is staged, its base is checked, and it is then renamed. Each writer first deletes the staged files of other histories. In a bucket the file is staged as a multipart upload, which others can abort: see [the design](../iceberg-commits-in-buckets.md).

**Test.** `FolderWarehouseTest.readersNeverSeeItsSnapshotIfItFrozeBetweenItsCheckAndItsWrite`, and the test after it.

**Cost.** Two listings, a read and a rename for each commit. In a bucket, three requests replace the put.
