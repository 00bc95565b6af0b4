# A job with programs or native code missed the loss of a new scratch file

**Found by** reading [the fix for cleaned files](a-cleaned-file-that-a-job-unpacked-on-first-use-loses-rows.md), which left it open.

**How it showed.** A costly map kept a temporary file, which something deleted between two runs. The job guessed its next answer, and that was published.

**Cause.** In a file's first hour, any loss was taken for the work of code that the guard cannot see.

**Fix.** The guard looks at the new files when a job's last task ends, and again when the next begins (`JobActivity`). What vanishes in between is lost, unless a program of the job was still running.

**Still open:** a loss while a task or a program runs. The guard then sees the same calls and the same folder, whoever has deleted the file, so any rule that fails this case also fails a sound job. These were reasoned about, and not built:

| option | why not |
| --- | --- |
| Ask the kernel who deleted it | inotify names no process, and fanotify names another only to root. |
| Look before and after each program | It says nothing of native code or of overlapping calls, and costs a look at every file for each call. |
| Blame the machine the first time, and the job if it recurs | Each new process would fail a sound job once, and so every `run` without a server. |

**Test.** `MachineFaultsTest.aJobThatStartsProgramsIsLoadedAgainForANewFileToo`. `aProgramMayDeleteTheFileOfAnEarlierTask` holds the sound case, and `aJobThatStartsProgramsNoticesALossDuringItsTask` is expected to fail.

**Cost.** In such jobs, two looks at each new file for each pause. If a native thread or a detached program deletes a file in a pause, and the job then asks for it, one run fails and the job is loaded again.
