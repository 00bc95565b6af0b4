# A trial restore made the original's version numbers jump

**Found by** an independent trial of [the fix for rolled-back disks](a-disk-that-is-rolled-back-uses-version-numbers-again.md), which brought it.

**How it showed.** A store is renamed, its backup is run at its path and deleted, and the store is put back. Its next version has a number of 16 digits.

**Cause.** The note of the last number goes by a store's path, so the trial leaves one that is ahead of the original.

**Fix.** Each backup has a note of its own. Another copy's note counts only if it is less than a million ahead, as a wrong clock can bring about.
One note for each jump was rejected: a store that jumped after a `chown -R`, and whose disk is then rolled back to before that, would go back to small numbers, and a follower would wait for ever.
So a trial on a *plain* copy at the store's path still makes the original jump, since it leaves just what that rollback leaves.

**Test.** `RolledBackDiskTest.aStoreCountsOnAfterItsBackupWasTriedInItsPlace`, and the script of this name.

**Cost.** One empty file for each restore. A disk that is rolled back to before a restore at the same path counts on with the original's unused numbers, as the original that is put back does.
