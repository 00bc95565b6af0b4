# A stream of slow poison records was never published

**Found by** an independent attack on [the hold on uploads](a-version-lacks-records-that-its-input-version-has.md).

**How it showed.** A map gave up on one page after 93 s, and each batch had a new revision of it. Nothing was published, and uploads waited for 90 s at a time.

**Cause.** A hold lasted for 90 s at most. So it ran out before the run had found the record, and the next revision got in.

**Fix.** A hold lasts for as long as its run renews it, and for 15 s after that. The search under it never turns into a full run.

**Test.** `UploadHoldTest.aLivingHolderRenewsIt`.

**Cost.** Under such a stream uploads wait for as long as the map takes to fail on the newest batches, which a client may take for an outage. No run can name every record in the log without that, as the other page argues.
