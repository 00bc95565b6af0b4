# Upgrading a chained store locked out its upstream

**Found by** an independent trial of the upgrade from 0.3.0.

**How it showed.** Only the follower of `deltaforge:/path#table` was upgraded. The upstream store was raised to format 7 without a backup, and its 0.3.0 server refused all batches.

**Cause.** The source saved its consumer in the upstream store, and any commit raises the format.

**Fix.** While a directly opened upstream has an earlier format, the source only checks its version there, and writes nothing. Pins already follow that rule.

**Test.** `UpgradedSourcesTest.followingAStoreLeavesItsFormatAlone`.

**Cost.** Until that store is upgraded, the consumer stays behind and keeps later changes, up to its limit. Past that limit, or for a new source, only the store's retention keeps them.
