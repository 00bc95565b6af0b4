# After a job had started a program, edits were not seen

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** A server's job had once run `uname`. A word list was added and later edited, and a version had rows of both.

**Cause.** Every file that was newer than the job's first program was taken for that program's output.

**Fix.** Only one that changed while a program ran is.

**Test.** `RedeployTest.norDoesAFileThatIsNewerThanAProgramThatTheJobHasRun`.

**Cost.** None.
