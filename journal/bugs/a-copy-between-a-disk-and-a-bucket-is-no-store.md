# A copy between a disk and a bucket was called no store

**Found by** an independent trial of other platforms.

**How it showed.** After `rclone` had uploaded or downloaded a backup, `restore` advised `init`, as if the backup were gone.

**Cause.** Each kind of storage looked only for its own layout of the logs.

**Fix.** The error recognizes the other layout, and says to copy it back.

**Test.** `RepairCommandTest.aCopyFromABucketIsToldFromNoStore`.
