# An older Iceberg tag matched no filter after a widening

**Found by** an independent trial of the connectors.

**How it showed.** After `int` became `long`, pyiceberg's filter on an older tag gave no rows.

**Cause.** Any other type got a new field id.

**Fix.** A field keeps its id if Iceberg can promote every type that the id has had.

**Test.** `IcebergSinkIT.aWidenedFieldKeepsItsIdAndANarrowedOneDoesNot`.

**Cost.** None.
