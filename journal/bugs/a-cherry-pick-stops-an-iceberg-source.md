# A cherry-pick stopped an Iceberg source

**Found by** an independent trial of the fixes to lake sources.

**How it showed.** A table dropped a wrong commit by a rollback and a cherry-pick. The source said that the table had another file at an old path, and asked for a reload.

**Cause.** [A file's identity](a-file-that-is-added-again-under-its-old-name-is-not-read.md) has its sequence number, and a cherry-pick adds the same file under a new one.

**Fix.** A cherry-pick's summary names its source snapshot, and its files count under that one's number.

**Test.** `IcebergSourceIT.aCherryPickedFileIsTheSameFile`.

**Cost.** If either snapshot has expired before the source reads, it still asks for a reload.
