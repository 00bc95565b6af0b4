# A program on a pool of `define` makes every run full (open)

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A costly map starts a program through a pool that `define` has started, or a thread of `define` renews a token with one. Each run is a full one. The rows are right.

**Cause.** Any thread that no costly map has started is taken for a step's.

**Fix.** Open. To leave the program out if no step can reach the first of the job's methods on its thread [mixed rows](a-program-that-a-worker-loop-starts-for-a-step-mixes-rows.md), and was undone. A stack does not show who gets a thread's results.

**Test.** The script is expected to fail.

**Cost.** None.
