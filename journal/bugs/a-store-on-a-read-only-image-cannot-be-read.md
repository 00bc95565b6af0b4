# A store in a read-only image could not be read

**Found by** an independent trial of the local disk.

**How it showed.** On squashfs, `status`, `get`, `verify` and `backup` failed with "Cannot sync".

**Cause.** A reader syncs a log's folder, so that it never shows an entry that a loss of power could take back. Such an image has no `fsync`.

**Fix.** That answer is accepted from a folder that cannot be written. A disk that went read-only after an error is still refused until it is mounted again: what its cache shows may never have reached the disk.

**Test.** `LocalStorageTest.aFolderOfAReadOnlyImageNeedsNoSync`, and `a-store-on-a-read-only-image-cannot-be-read.py`.

**Cost.** None.
