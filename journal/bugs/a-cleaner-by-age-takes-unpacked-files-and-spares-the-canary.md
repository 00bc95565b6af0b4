# A cleaner by age took unpacked files and spared the canary

**Found by** an independent trial of the fixes to rows, scratch folders, CSV and clocks.

**How it showed.** A job's `tar` unpacked a model, `find -mtime +7 -delete` removed it, and wrong answers were saved.

**Cause.** Unpacked files keep their dates, so they were older than the canary.

**Fix.** The canary takes the date of the oldest file. The guard walks the folder when the job's last task ends, and between calls for at most a hundredth of the time. A canary of 1970 would be simpler, but every harmless cleaning would then fail a run, so that a long one might never end.

**Test.** `MachineFaultsTest.aCleanerByAgeIsNoticedIfAProgramGaveAFileAnOldDate`.

**Cost.** Those walks, in jobs with programs or native code. A cleaner that comes before the first walk is missed, like anything else that picks out a new file.
