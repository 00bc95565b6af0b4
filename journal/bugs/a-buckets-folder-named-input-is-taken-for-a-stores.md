# A bucket's folder named `input` was taken for a store's

**Found by** an independent trial of stores in a bucket.

**How it showed.** A sender with rights only on such a folder got 403. A Delta table below it was accepted with its dead files, since that 403 counted as no log.

**Cause.** Any location looked for `file-prefix` before it used a path that starts with `input`, `uploads`, `state`, `jobs` or `ids`.

**Fix.** Batches' files, watched folders, lake tables and exports are opened by `Storage.ofFiles`, which never looks. `Storage.at` stays the default, since a store that is opened without its prefix would seem to have lost its files.

**Test.** `S3Contract.filesThatAreNoStoresNeedNoRightsBesideTheirFolder`.

**Cost.** None.
