# A deposed leader could end its successor's application

**Found by** reading.

**How it showed.** It was not seen. It would cost a run, and no answer.

**Cause.** A leader that had lost its workers waited 2 s to hear of a new term, and then started Spark, which ends the store's other applications.

**Fix.** It first reads the terms in the store. That left a leader that is frozen between that read and its start, and we thought that only a term in the application's name would close the gap.
The order closes it too: a leader lists the other applications, then reads the terms again, and only then ends those that it listed. A successor's application starts after its term is claimed.

**Test.** `DeposedLeaderTest`, and `RegistrationTest` for a standalone master. YARN and Kubernetes make the same call, without a test.

**Cost.** One listing for each start of Spark, and one for each application that it ends.
