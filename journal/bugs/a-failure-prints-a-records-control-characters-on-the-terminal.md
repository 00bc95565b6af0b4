# A failure printed a record's control characters

**Found by** an independent trial of reading and the clients.

**How it showed.** `run` printed the escape sequence that a job's exception quoted.

**Cause.** `FailureHandler` did not sanitize.

**Fix.** It sanitizes each line of the message and of the stack trace.

**Test.** `qa/defects/access/a-failure-prints-a-records-control-characters-on-the-terminal.py`.

**Cost.** None.
