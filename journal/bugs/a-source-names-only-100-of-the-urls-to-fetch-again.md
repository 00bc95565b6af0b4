# A source named only 100 of the URLs to fetch again

**Found by** an independent trial of a watched folder of web archives.

**How it showed.** Of 1,000 stale pages, 900 were named nowhere.

**Cause.** The log line had a limit, a source saved no list, and every list ended at a million characters.

**Fix.** Each batch's whole list is saved before its commit, in pages. `batches --refetch ID` reads it, and the leader logs what an answer would hold.

**Test.** `RevisitTest.allUrlsAreKeptThoughTheAnswerHasRoomForFew` and `RevisitOwnersTest.theUrlsOfABatchCanBeReadLater`.

**Cost.** The lists stay for 30 days. URLs that a racing batch adds may be saved only after the commit, so a crash just then loses them, unless the batch is repeated.
