# Copying a shared map quarantined a sound record

**Found by** an independent trial of the core engine.

**How it showed.** Each of a book's 200,000 words pointed to one map of 8,000 counts. The book was quarantined for its time.

**Cause.** A fork allowed 256 KB of copying for each row, and the watchdog charged that time to the record.

**Fix.** The allowance is for each record or key, with 16 KB for each further row. The watchdog does not charge a sample that finds the task in the copier.

**Test.** `SharedRowsTest.aMapThatManyRowsPointToIsNotCopiedForEach` and `theTimeOfACopyIsNotChargedToItsRecord`.

**Cost.** More forks are divided. An endless map whose rows are copied is stopped later.
