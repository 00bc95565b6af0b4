# A short outage of reads hides a stale revisit (open)

**Found by** an independent trial of the repairs of sending batches.

**How it shows.** A rollback undoes a pending WARC, and reads of its index fail for 20 ms during the next run. That run drops its digests, so a revisit of the undone page is accepted, and the table keeps the older page.

**Cause.** `LocalFiles.Reader` tries three times without a pause, and `PendingScan` and `RevisitGuard.readUndone` then pass over the file as damaged.

**Fix.** None was tried, for lack of time. They could pass over only a missing file or a failed checksum.

**Test.** The script of this name, as an expected failure.
