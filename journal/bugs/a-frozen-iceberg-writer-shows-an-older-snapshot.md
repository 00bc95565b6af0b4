# A frozen Iceberg writer showed an older snapshot

**Found by** an independent trial of the Iceberg sink.

**How it showed.** A writer froze after checking its base, and the folder was restored. Its file then became the newest.

**Cause.** The write had no condition on its base.

**Fix.** The file is staged, its base is checked, and it is then renamed. Each writer first deletes the staged files of other histories. Still open: a bucket has no rename, and a put no condition on another object.

**Test.** `FolderWarehouseTest.readersNeverSeeItsSnapshotIfItFrozeBetweenItsCheckAndItsWrite`.

**Cost.** Two listings, a read and a rename for each commit.
