# A job with programs or native code missed the loss of a new scratch file

**Found by** reading [the fix for cleaned files](a-cleaned-file-that-a-job-unpacked-on-first-use-loses-rows.md), which left it open.

**How it showed.** A costly map kept a temporary file, which something deleted between two runs. The job guessed its next answer, and that was published.

**Cause.** In a file's first hour, any loss was taken for the work of code that the guard cannot see.

**Fix.** The guard looks at the new files when a job's last task ends, and again when the next begins (`JobActivity`). What vanishes in between is lost, unless a program of the job was still running.

A loss during a task has [its own page](a-cleaner-takes-a-file-while-a-program-runs.md).

**Test.** `MachineFaultsTest.aJobThatStartsProgramsIsLoadedAgainForANewFileToo`. `aProgramMayDeleteTheFileOfAnEarlierTask` holds the sound case.

**Cost.** In such jobs, two looks at each new file for each pause. If a native thread or a detached program deletes a file in a pause, and the job then asks for it, one run fails and the job is loaded again.
