# A costly map hid a file that a step shared

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** A costly map's function loaded labels first, and a step used them. After an edit a version had rows of both.

**Cause.** What such a function read was not noted.

**Fix.** It is noted if it is read in a static initializer. A cache that the function fills in another way is [another bug](a-file-that-a-costly-map-loads-lazily-mixes-rows.md).

**Test.** `RedeployTest.norDoesAFileThatACostlyMapLoadsFirst`.

**Cost.** An edit of such a file causes a full run, which asks nothing again.
