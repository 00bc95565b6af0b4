# A data-only restore left a PostgreSQL table stale

**Found by** the author of the tables' stamps.

**How it showed.** After `TRUNCATE` or `DELETE`, and a `--data-only` dump, the sink called old rows up to date.

**Cause.** Such a restore leaves the stamp alone.

**Fix.** The stamp names the table's file, which `TRUNCATE` replaces. We first thought that only a trigger could see a restore after `DELETE`. But it leaves no row whose `xmin` is as old as the stamp's, so a table that had rows must still have one of them. If only some rows are restored, that is an edit, and needs `--reload`.

**Test.** `PostgresSinkIT.aTableWhoseRowsAloneAreRestoredIsLoadedAgain`.

**Cost.** Any rewrite, such as `VACUUM FULL`, or an update of every row, causes one needless reload. A step sends five more small queries for each table.
