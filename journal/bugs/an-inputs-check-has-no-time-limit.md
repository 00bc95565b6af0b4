# An input's check had no time limit

**Found by** a reading of the code, in an independent trial of jobs.

**How it showed.** A line on which `checkingRecords` loops was never answered. Each try kept a core, a buffer and an upload's turn until the server was restarted.

**Cause.** Checks run outside tasks, and so had no watchdog.

**Fix.** `CallTimer` stops a check after 200 s on one line, not counting class initializers. The batch gets 400, with the line's number, and the job is loaded afresh.

**Test.** `EndlessCheckTest`.

**Cost.** A web archive is refused for such a page, since to skip it would depend on time. The limit is fixed. A check that is blocked in native code, as on a socket, cannot be stopped. Speed was not measured.
