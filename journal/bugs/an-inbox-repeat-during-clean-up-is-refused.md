# The repeat of an inbox batch was refused during its clean-up

**Found by** an independent trial of the clients.

**How it showed.** The answer to a takeover was lost, and the client repeated it while the batch was published and cleaned up. It got 404, "The store has no inbox/…", where it must be a duplicate.

**Cause.** The repeat listed the uploads, and then read which of their files were accepted. Clean-up renamed the upload in between. With its list gone, its files seemed to be those of an unfinished try.

**Fix.** If what it found is no longer there, the repeat looks again.

**Test.** `InboxRetryTest.aRepeatBesideTheCleanUpOfItsBatchIsADuplicate`, and the script of this name.

**Cost.** One more `stat` for each path that an earlier try has taken.
