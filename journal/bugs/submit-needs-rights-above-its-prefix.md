# `submit` needed rights above its prefix

**Found by** an independent trial of the contracts of outside systems.

**How it showed.** With the documented rights, it failed with a 403 for `teams/_delta_log`.

**Cause.** The search for a table's log forgave a denied listing, but not a denied look at an object.

**Fix.** Both count as no marker. An outage still fails.

**Test.** `S3StoreTest.aBatchNeedsNoRightsAboveItsFolder`.

**Cost.** A table's log that the sender may not see goes unnoticed, as on a local disk.
