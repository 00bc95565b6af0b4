# The Iceberg sink removed a tag that was made during a step

**Found by** an independent trial of what the product assumes of outside systems.

**How it showed.** A REST catalog accepted a tag on the oldest version, and the running step expired that snapshot.

**Cause.** The step expired by what it had read at its start, and the protocol puts no condition on removing snapshots.

**Fix.** With a catalog, snapshots expire in a commit of their own, right after a fresh read. That costs two requests for each table and step. A tag made between those two, on a snapshot whose `vN` is gone already, can still be lost.

**Test.** `IcebergSinkIT.aTagThatIsMadeDuringAStepStays`.
