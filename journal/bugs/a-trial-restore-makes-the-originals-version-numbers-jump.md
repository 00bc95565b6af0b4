# A trial restore makes the original's version numbers jump (open)

**Found by** an independent trial of [the fix for rolled-back disks](a-disk-that-is-rolled-back-uses-version-numbers-again.md), which brought it.

**How it shows.** A store is renamed, its backup is run at its path and deleted, and the store is put back. Its next version has a number of 16 digits.

**Cause.** The note of the last number goes by a store's path, so the trial leaves one that is ahead of the original.

**Fix.** None yet. One note for each jump would tell the two apart. The fix that brought it stays, since a number that is used twice is worse than one that is skipped.

**Test.** The script of this name, which is expected to fail.

**Cost.** None.
