# A file that a costly map loaded lazily mixed rows

**Found by** an independent trial of the fixes around what a job reads.

**How it showed.** A method loaded labels into a static field on first use. A costly map's function called it first, and a step used them. After an edit a version had rows of both.

**Cause.** What such a function read counted only [in a static initializer](a-costly-maps-token-file-makes-runs-full.md).

**Fix.** The inspection of the job finds the methods that a step can call and that keep something beyond the call, or look at what is kept (`SharedMethods`). A read of the function counts like a step's if one of them is on the stack (`SharedCode`).
A helper that only reads and returns is not among them, so a token or a file for each value still does not count. On another thread, whose stack does not show for whom it works, a read counts if a step can reach all of the job's methods there.

**Test.** `RedeployTest.norDoesOneThatItKeepsForAStep` and `aTokenThatNoStepCanGetIsNoReasonToRebuild`, and the script.

**Cost.** The state of a job with a costly map has a new note, for which the first run inspects the job. If the function reads its files through a cache that a step uses too, they all count.
