# A reload that an earlier release refused replaced the input

**Found by** a trial of the changelog's upgrade steps.

**How it showed.** 0.3.0 refused to reload a table's source, since the input had another source. After the upgrade that source was removed, and a plain sync turned `{manual, t, f}` into `{t}`. Neither `--skip` nor adding the source again cancelled the order.

**Cause.** 0.3.0 saved an empty point with `reloads` before it checked anything. The upgraded source took that for the operator's word.

**Fix.** A table replaces the input only on an order whose point has `of`, which format 6 never wrote. Otherwise the source stops and asks. A skip or replay leaves `of` out of such a point, or it would confirm the order.

The source asks even if it is the input's only writer, since a batch could arrive between that check and the commit. To take the table as plain changes would overwrite newer records and keep deleted rows. Folders and topics never replace a whole input, so their unfinished reloads go on as in 0.3.0.

**Test.** `UpgradedSourcesTest.aTablesRefusedReloadWaitsForANewOrder` and `theAnswerToARollbackIsNoSuchOrder`.

**Cost.** A table's reload that was only interrupted under 0.3.0 must be ordered again too.
