# A version after a whole repair named a lost file

**Found by** an independent trial of the operator's tools.

**How it showed.** An idle server had compacted kept input for its next version, and that file was lost. `repair` and `verify` passed. A run that read nothing from it committed it, and clean-up deleted the sound files.

**Cause.** No version named the file, and the commit never looked at it.

**Fix.** A run looks whether what was compacted ahead is still in reach, and otherwise does without it. Files of the last two seconds are trusted, as the run's own are.

**Test.** `BackgroundCompactionTest.butNotIfAFileOfThatHasBeenLostSince`.

**Cost.** A run after a longer pause that compacted anything first reads one byte of each such block, all files side by side. That was not timed.
