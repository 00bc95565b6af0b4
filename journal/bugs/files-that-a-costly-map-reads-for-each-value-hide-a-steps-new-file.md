# Files that a costly map read for each value hid a step's new file

**Found by** an independent trial of the fixes of what a job is seen to read, which had brought it.

**How it showed.** Once over 4,096 reads were saved, a file that a step had looked for in vain could appear unseen, and a version mixed rows.

**Cause.** The files that a costly map only may share added up, and were then dropped together with the steps' own entries.

**Fix.** Those guesses are dropped first.

**Test.** `RunReadsTest`, and the script of this name.

**Cost.** None that we know of.
