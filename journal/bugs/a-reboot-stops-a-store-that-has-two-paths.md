# A reboot stopped a store that has two paths

**Found by** an independent trial of the fixes to restore.

**How it showed.** A store with a linked `input/` was used through a bind mount and by the host's path. After a reboot had renumbered the disk, one of the two was refused as a copy.

**Cause.** [The mark](a-clone-that-goes-on-first-deletes-its-originals-input.md) had only the last writer's path, so both path and device seemed new.

**Fix.** The mark also has hashes of the four paths before that. And a path is not new if the marked one leads to the same directory.

**Test.** `PlainCopyTest.afterARebootAStoreIsKnownByEachOfItsPaths`, and the script of this name.

**Cost.** [A clone in its original's place](a-clone-in-its-originals-place-deletes-its-input.md) now passes at any of those five paths, if the original is out of sight and has done nothing since.
