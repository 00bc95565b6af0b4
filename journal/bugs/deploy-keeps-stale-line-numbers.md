# A deployment kept stale line numbers

**Found by** an independent trial of the known wrong answers.

**How it showed.** A table of errors kept the old line, or the old name of a variable in the JVM's message.

**Cause.** Signatures skipped all debugging data.

**Fix.** The names of variables always count. Lines count if the step can get a stack trace, reflects or binds.

**Test.** `OrdinaryJavaIT.hidden`, "a line number" and "the name of a variable".

**Cost.** Renaming a variable rebuilds the steps that reach it.
