# Each path in the inbox had all processes scanned

**Found by** an independent trial of the fixes to sending data.

**How it showed.** 1,200 files, each named by itself, took 133 s instead of 14 s.

**Cause.** The new check for unseen writers was made for each path.

**Fix.** It is made once for all of a batch's paths.

**Test.** `InboxRetryTest.allProcessesAreLookedAtOnceHoweverManyThePaths`.

**Cost.** Local paths are listed once more. Not measured.
