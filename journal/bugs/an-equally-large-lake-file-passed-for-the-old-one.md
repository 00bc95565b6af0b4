# An equally large lake file passed for the old one

**Found by** the author of [the fix for other files](a-file-that-is-added-again-under-its-old-name-is-not-read.md), and an independent trial, by reading.

**How it showed.** In Iceberg's format 1, a drop and an import at the same path changed nothing in the input. In any lake, a dropped file that was overwritten before the source read the drop had the new file's keys deleted, and the old ones stayed.

**Cause.** Format 1 has no sequence numbers. And a removed row's key is read from its file, of which only the size was checked.

**Fix.** Without a sequence number, a file is also the snapshot that added it, which its manifest's entry keeps (`FileOrigins`). Walking the snapshots in between would miss expired ones and rollbacks.

Each file gets a mark with a digest of its keys, and rows are removed only from a file that still has it (`FileKeys`). A file's time would stop the source of a table that was copied, and the footer's bounds can be equal. Files that were taken before the upgrade have no mark until a reload.

**Test.** `IcebergSourceIT.anotherFileAtAnOldPathNeedsAReload`, and `inFormat1AFileStaysItselfThroughRewritesOfManifestsAndAnUpgrade`.

**Cost.** A small mark for each file. A batch that only deletes reads its files' keys once more. In format 1, rewritten manifests are read twice.
