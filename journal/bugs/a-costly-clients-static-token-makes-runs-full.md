# A costly client's static token makes runs full (open)

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A class that only a costly map uses reads a token in its static initializer. Each renewal makes the next run a full one.

**Cause.** Every read in an initializer [counts](a-costly-map-hides-a-file-that-a-step-shares.md), since a step may share its value.

**Fix.** Open. To leave out the initializers that no step reaches was tried, and undone: [it mixed rows](a-costly-maps-initializer-that-fills-a-shared-map-mixes-rows.md), since a value can get to a step through any object that both hold.

**Test.** The script is expected to fail.

**Cost.** A full run after each renewal, unless the function itself reads the token.
