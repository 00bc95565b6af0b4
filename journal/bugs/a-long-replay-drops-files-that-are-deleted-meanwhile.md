# A long replay dropped files that were deleted meanwhile

**Found by** reading the code, while other bugs of replays were fixed.

**How it showed.** A file that was deleted after a replay's first batch was left out without a word, also by a second rollback and replay.

**Cause.** Files were sought only before the first batch, which erases the marks of all that are to follow.

**Fix.** A mark counts the files that are yet to be taken, and no new file is taken while any are. Another replay seeks those files too.

**Test.** `FolderRewindTest.aFileThatIsDeletedDuringAReplayIsMissed`.

**Cost.** The stop gives the number of the files, and not their names.
