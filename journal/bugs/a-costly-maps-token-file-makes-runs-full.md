# A costly map's token file makes runs full

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** After the token was renewed, the next process made a full run.

**Cause.** If any step has an unknown dependency, all that a costly map's function reads [counts](a-costly-map-hides-a-file-that-a-step-shares.md).

**Fix.** Open. It should count only if such a step reaches the class that read it.

**Test.** The script is expected to fail.

**Cost.** One full run for each renewal, which asks nothing again.
