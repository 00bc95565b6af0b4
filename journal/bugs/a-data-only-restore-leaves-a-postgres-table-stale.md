# A data-only restore left a PostgreSQL table stale

**Found by** the author of the tables' stamps.

**How it showed.** After `TRUNCATE` and a `--data-only` dump, the sink called old rows up to date.

**Cause.** Such a restore leaves the stamp alone.

**Fix.** The stamp names the table's file, which `TRUNCATE` replaces. A restore after `DELETE` cannot be told from an edit of rows without a trigger, and needs `--reload` as edits do.

**Test.** `PostgresSinkIT.aTableWhoseRowsAloneAreRestoredIsLoadedAgain`.

**Cost.** Any rewrite, such as `VACUUM FULL`, causes one needless reload.
