# Rows that a log's handler fed stayed stale

**Found by** an independent trial of the known wrong answers.

**How it showed.** An edit of a handler that collected a parser's warnings for the row was not seen.

**Cause.** Writing to a log was taken to reach no code.

**Fix.** A step that logs has an unknown dependency if a class in the jars extends a logging library's, or if the job's code or `define` sets logging up.

**Test.** `OrdinaryJavaIT.hidden`, "a handler that feeds the row".

**Cost.** In such a job, every deployment rebuilds the steps that log. The search reads each class of the jars once.
