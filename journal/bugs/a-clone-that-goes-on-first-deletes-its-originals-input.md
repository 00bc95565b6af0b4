# A clone that went on first deleted its original's input

**Found by** the author of [the fix for cloned volumes](a-cloned-volume-deletes-its-originals-input.md).

**How it showed.** A store with a linked `input/` was cloned block by block. The clone was mounted elsewhere and the original unmounted. Clean-up on the clone deleted the original's records.

**Cause.** The clone lacked no entry, and so passed for the store on a disk that was moved.

**Fix.** The linked folder's mark also has the store's device number. A store whose path and device are both new is taken for a copy, and needs `touch take-over-links`. A rename keeps the one, and a reboot the other.

**Test.** `PlainCopyTest.aStoreMayChangeItsPathOrItsDeviceButBothIsAClone`, and the script of this name.

**Cost.** Only for stores with a linked folder: the `touch` after a disk is mounted at another path under another number, or after a reboot that renumbers it together with a rename. Machines that share such a store over NFS must mount it at one path.
[A clone that keeps the path or the number](a-clone-in-its-originals-place-deletes-its-input.md) still passes.
