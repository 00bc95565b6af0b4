# An upgraded table source brought back skipped rows

**Found by** an independent trial of the upgrade from 0.3.0.

**How it showed.** If the input had ever gained a field, the first read copied the whole table. Rows that a rollback and `--skip` had left out returned, and a newer submitted record was overwritten.

**Cause.** A position without `schema` passed for schema 0, and the guard read a mark that 0.3.0 never wrote.

**Fix.** Every position now has `schema`, which the first read saves. From a position without it, all rows are read again only if the source is the input's only writer and no rollback has undone a batch of it. See [the design](../upgraded-sources.md).

**Test.** `UpgradedSourcesTest.aTableLeavesSkippedRowsOut` and `aTableLeavesANewerRecordAlone`.

**Cost.** In any other input, a field that was added under 0.3.0 stays as empty as that release left it, until a reload. The first read adds one batch without records.
