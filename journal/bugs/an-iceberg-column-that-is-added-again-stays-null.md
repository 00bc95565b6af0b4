# An Iceberg column that was dropped and added again stayed null

**Found by** an independent trial of the connectors.

**How it showed.** The sink called the table up to date, but its earlier rows had no value there.

**Cause.** Only names and types were compared, and the new column has another id than the one in the files.

**Fix.** A table is loaded again unless its columns have the ids of its last snapshot.

**Test.** `IcebergSinkIT.aColumnThatIsDroppedAndAddedAgainIsLoadedAgain`.

**Cost.** None.
