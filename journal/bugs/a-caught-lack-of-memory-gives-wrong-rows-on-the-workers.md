# A lack of memory that the job caught gave wrong rows on the workers

**Found by** an independent trial of the fixes.

**How it showed.** A map called a parser within `catch (Throwable)`. A record that fitted Spark's heap got the job's fallback as its row on a resident worker, or was quarantined for the job's own exception.

**Cause.** The task ran again alone, and that outcome stood. So `Handover` never saw the error.

**Fix.** On a resident worker such an attempt fails with the error, and Spark takes the run.

**Test.** `WorkerWorkflowTest.aLackOfMemoryThatTheJobHasCaughtFailsTheTask`.

**Cost.** A tick with such a record waits for Spark, also if Spark's heap is too small for it as well.
