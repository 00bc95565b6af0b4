# A cleaned scratch folder turns sound records into failures

**Found by** an independent trial of changing a job.

**How it showed.** A cleaner removed a server's idle scratch folder. Under `tryMap`, the next version lacked all 20 new rows.

**Cause.** The folder was made once, and nothing looked at it again.

**Fix.** The guard expects the folder, and what `define` left in it, until the job itself removes them. A use of one that is gone is the machine's fault, and the job is loaded again. See [verdicts](../verdicts.md).

**Test.** `MachineFaultsTest.aJobWhoseScratchWasCleanedIsLoadedAgain`.

**Cost.** One `stat` for each use of a scratch path.
