# A duplicate's answer confirmed an entry without a witness

**Found by** reading the code.

**How it showed.** A writer was killed between its entry and [the witness](a-lost-newest-log-entry-drops-a-batch-unnoticed.md). The producer sent the batch again, and was told that it was a duplicate. If that entry's file was then lost while it was the newest, nothing showed it.

**Fix.** Before it answers for a batch of the newest entry, a commit looks for the witness. Without one it appends an empty entry, since a gap shows a loss too. To leave the witness itself would race with a writer that is only slow, and two witnesses are damage.

**Test.** `LostEntryTest.aBatchThatOnlyADuplicatesAnswerHasConfirmedIsNotLostUnnoticed`.

**Cost.** One listing for a duplicate of the newest entry's batches.
