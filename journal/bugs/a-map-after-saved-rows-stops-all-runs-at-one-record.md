# A map after `saved` stops all runs at one record (open)

**Found by** an independent trial of the core.

**How it shows.** A plain map that follows `saved` throws on one row. The run fails without naming a record, also under `--on-poison quarantine`.

**Cause.** Those maps run in a later stage, on the saved rows, which do not say from which record they came.

**Options.** None was built.

- To run these maps in the mapper puts their rows into each record's output hash. A change of them could then no longer be filled in from the saved rows, which is what `saved` is for.
- The failure could carry its row's hash, and a second pass of the mappers could name the records that emit it. That needs the failure to recur in fresh classes first, as a mapper's does, and covers no loop or death.

**Until then.** Use `tryMap` after `saved`, or deploy a fix, which starts from the saved rows.

**Test.** The script of this name in `qa/defects/poison-records`, which is expected to fail.
