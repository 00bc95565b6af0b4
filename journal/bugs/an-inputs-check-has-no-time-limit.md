# An input's check had no time limit

**Found by** a reading of the code, in an independent trial of jobs.

**How it showed.** A line on which `checkingRecords` loops was never answered. Each try kept a core, a buffer and an upload's turn until the server was restarted.

**Cause.** Checks run outside tasks, and so had no watchdog.

**Fix.** `CallTimer` stops a check after 200 s on one line, not counting class initializers. The batch gets 400, with the line's number, and the job is loaded afresh. A later trial showed that a check which reads a silent socket does not heed the stop (`a-check-that-waits-for-a-socket-is-never-stopped`). After three more seconds its thread is now left behind, and the batch is refused all the same.

That did not cover a check that runs in a task, or that of a job which was deployed during the upload (`a-check-that-waits-in-a-task-or-a-late-job-holds-its-request`). The first now has its runner give the task up, and the second runs on a thread that can be left behind.

**Test.** `EndlessCheckTest`, `CheckThreadsTest` and `InputCheckThreadsTest`.

**Cost.** A web archive is refused for such a page, since to skip it would depend on time. The limit is fixed. A thread that is left behind stays until its read returns. In a task, the refusal does not name the line. Speed was not measured.
