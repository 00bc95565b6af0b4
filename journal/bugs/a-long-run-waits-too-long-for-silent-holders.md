# A long run waited too long for silent holders

**Found by** reading the code, after [large runs came to stay on the pairs](../where-runs-go.md).

**How it showed.** A run waited for a silent holder for half of its own time. After two minutes that is longer than the minute for which an attempt waits, and each retry began the leader's wait anew.
The leader closes an owner's link after 30 s, but not a spare's. So the task could fail ten times and go to Spark, where the run should have started again. A lost zone cost a long run those 30 s.

**Fix.** The leader waits 30 s at most. The long wait is meant for a worker that has paused, so it does not apply if all of a zone's workers, and at least two, have been silent for 2 s.

**Tests.** `WorkerWorkflowTest.aLongRunGivesUpOnASilentHolderBeforeItsReaderDoes` and `aLongRunDoesNotWaitForAWholeZone`.

**Cost.** A zone that is cut off for only 3 to 30 s now restarts a long run, if it has a piece's only copies.
