# A program that a worker loop started for a step mixed rows

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A step left a request in a queue, and a loop that `define` had started ran a program for it. If the job also had a costly map, an edit of the program's file gave a version with rows of both contents.

**Cause.** [The fix for a pool](a-program-on-a-pool-of-define-makes-every-run-full.md) left a program out if no step could reach its thread's first method. A step need not call a loop to have it work.

**Fix.** That fix is undone. A program counts on every thread that no costly map has started.

**Test.** `RedeployTest.aProgramThatALoopOfDefinesStartsForAStepMakesRunsFull`, and the script.

**Cost.** The needless full runs are back.
