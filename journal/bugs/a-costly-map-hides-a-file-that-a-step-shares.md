# A costly map hid a file that a step shared

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** A costly map's function loaded labels first, and a step used them. After an edit a version had rows of both.

**Cause.** What such a function read was not noted.

**Fix.** It is noted like what `define` reads, and counts if a step has an unknown dependency.

**Test.** `RedeployTest.norDoesAFileThatACostlyMapLoadsFirst`.

**Cost.** For such a job, an edit of any file that the function has read causes a full run, which asks nothing again.
