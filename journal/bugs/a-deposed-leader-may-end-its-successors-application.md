# A deposed leader could end its successor's application

**Found by** reading.

**How it showed.** It was not seen. It would cost a run, and no answer.

**Cause.** A leader that had lost its workers waited 2 s to hear of a new term, and then started Spark, which ends the store's other applications.

**Fix.** It first reads the terms in the store. A leader that is frozen between that read and its start can still end one; only a term in the application's name would close that.

**Test.** `DeposedLeaderTest`.

**Cost.** One listing for each start of Spark.
