# A costly map's token file made runs full

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** After the token was renewed, the next process made a full run. A token that differed by worker failed every run, each process hashed all files that the function had read, and those crowded out the reads of steps. Each of these has a script.

**Cause.** If any step had an unknown dependency, all that the function and `define` read [counted](a-costly-map-hides-a-file-that-a-step-shares.md).

**Fix.** Only what the function reads in a static initializer counts.

**Test.** The four scripts.

**Cost.** None.
