# The lists to refetch outgrew their folder, and their time

**Found by** an independent trial, by reading.

**How it showed.** By reading: at twelve batches a second with such lists, a day's folder reaches HDFS's million names, and further batches fail until midnight. And a list outlived its 30 days if no later one was written.

**Cause.** One folder held a day, and only a writer of lists deleted old ones.

**Fix.** A day has 256 folders, by the first digits of the hash. Readers look in the old place too. Clean-up deletes the old days.

**Test.** `RevisitTest.aDaysListsAreSpreadOverFoldersButThoseOfAnEarlierReleaseAreFound`, and `aRepeatNamesTheUrlsThoughItsFilesHaveLeftTheInbox`, in which clean-up now does the deleting.

**Cost.** One listing for each clean-up, in place of one for each list. A repeat makes three more looks.
