# A program on a pool of `define` made every run full

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A costly map started a program through a pool that `define` had started, or a thread of `define` renewed a token with one. Each run was a full one.

**Cause.** Any thread that no costly map had started was taken for a step's.

**Fix.** The program is noted with the first of the job's methods on its thread, and is left out if all that the steps reach is known and lacks that method.

**Test.** `RedeployTest.aProgramThatACostlyMapStartsOnAPoolOfDefinesMakesNoRunFull` and `oneThatAStepStartsThereDoes`, and the script.

**Cost.** The state lists all of the job's own methods that a step reaches. The program still counts if the job has no costly map, if a step uses reflection or holds a pool, or if the thread runs only a library's code.
