# A plug-in below the working folder makes runs elsewhere full (open)

**Found by** an independent trial of what a job is seen to read.

**How it shows, and why.** `noteResolved` saves an absolute path below the working folder only as a relative one, so a run from another folder misses the file.

**Fix.** None has been tried yet. Save it as the job has named it.

**Test.** The script of this name, which is expected to fail.
