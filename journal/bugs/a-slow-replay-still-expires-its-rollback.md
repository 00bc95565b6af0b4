# A slow replay still expired the version of its rollback

**Found by** an independent trial of the fixes to restore.

**How it showed.** A restore took longer than `--keep-for`, or the backup was put in place with `cp -a`. The replay's first `run` expired the version to which it had to roll back.

**Cause.** The grace for a copy counted from when the copy was begun.

**Fix.** No clock is involved any more. In a backup that keeps versions by age, a clean-up without options expires nothing until a server has started on it, and warns of that. The runbook says to pin in every case.

**Test.** `BackupTest.aCopyKeepsItsVersionsUntilItIsServed`, and the script of this name.

**Cost.** One empty file in `logs/`. Such a store that is never served grows, unless `run` or `clean` is given `--keep`. A plain copy of a store that was served has only the pin.
