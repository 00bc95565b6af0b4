# A worker that was slow to load a model ended again and again

**Found by** an independent trial of the resident workers.

**How it showed.** A class initializer took 30 s. The cold worker lost each race, ended itself, and came back cold.

**Cause.** An attempt that had lost was interrupted after a second, which threw its classes away, and its process retired a budget later.

**Fix.** An attempt that has only lost a race stops at its next record or key. It has the time of the process's set-up and one budget for that. A cancelled one is stopped as before.

**Test.** `PoisonRecordTest.anAttemptThatHasLostARaceFinishesItsCall`.

**Cost.** A lost attempt that waits in the job's code holds its thread for 20 s more, in which its partner does the work.
