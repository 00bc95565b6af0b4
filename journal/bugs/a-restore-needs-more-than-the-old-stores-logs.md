# A restore needs more than the old store's logs

**Found by** an independent trial of the operator's tools.

**How it showed.** With one newer file of `ids/` lost, no catch-up was possible, even of pending batches.

**Cause.** A catch-up needs the receipt of every batch since the backup.

**Fix.** The refusal names the gap, and `--skip-lost-ids` replays what follows it. Sources that have moved lose their position. Producers' files cannot fill the gap, since nothing says their order, kind or content.

**Test.** `RestoreTest.withoutItsNewerIdsTheOldStoreGivesTheBatchesInItsLog`.

**Cost.** One more option.
