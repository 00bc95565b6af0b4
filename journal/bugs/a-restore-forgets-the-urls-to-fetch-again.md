# A restore forgets the URLs to fetch again

**Found by** an independent trial of earlier leads.

**How it showed.** A repeated batch listed no URL in the restored store.

**Cause.** Nothing copied `refetch/`.

**Fix.** Backups and replays do.

**Test.** `RecrawlTest.aRestoredStoreStillListsThoseUrls`.
