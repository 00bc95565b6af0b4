# A calling task whose run had lost its folder paid ten times

**Found by** an independent trial of costly maps on Spark.

**How it showed.** The task made its calls, could not save the answers, and was retried ten times, each time with all calls.

**Cause.** The file of the answers is created only after the calls.

**Fix.** A retry of a calling task first saves a file of one byte, and so fails before it calls.

**Test.** `CostlyMapsTest.theRetryOfATaskThatCannotSaveItsAnswersMakesNoCall`.

**Cost.** That file, which clean-up deletes as it does those of any lost attempt.
