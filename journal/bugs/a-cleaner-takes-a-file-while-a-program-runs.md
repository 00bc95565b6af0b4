# A cleaner took a file while a task or a program ran

**Found by** reading [the earlier fix](a-job-with-programs-misses-the-loss-of-a-new-scratch-file.md), which left it open.

**How it showed.** A costly map wrote a temporary file for a program, and `find -delete` removed it. The program failed, the job guessed, and the guess was published.

**Cause.** During a task, a new file's loss was taken for the work of the job's program or native code. If only the program missed the file, no hook saw anything.

**Fix.** A canary file lies beside the job's folder, under one private parent. The job does not know of it, it is older than the job's files, and it is listed before them. Once it is gone, no result of a job with programs or native code is used.

A second rule, for files that outlast the last program, [was undone](a-background-program-that-takes-its-file-fails-every-run.md).

| option that lost | why |
| --- | --- |
| Ask the kernel who deleted the file | inotify names no process, and fanotify names another only to root. |
| Blame the machine the first time, and the job if it recurs | Each new process would fail a sound job once, and so every `run` without a server. |
| A canary inside the folder | The job's listings would show it, and its programs may empty the folder. |

**What has no fix.** Something may delete a chosen file and spare the canary while a program or native code could have done the same. The guard then sees the same calls and the same folder as for a sound job whose program removes that file. Any rule that fails the one fails the other in every run.

**Test.** `MachineFaultsTest.andACleanerThatComesWhileItsProgramRuns`. `aJobThatStartsProgramsNoticesALossDuringItsTask` and `andTheLossOfOneChosenFileWhileItsProgramRuns` are expected to fail.

**Cost.** Such a job pays a `stat` for each task, costly call and checked line, and is loaded again after any cleaning, even a harmless one.
