# A costly client's static token made runs full

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A class that only a costly map used read a token in its static initializer. Each renewal made the next run a full one.

**Cause.** Every read in an initializer [counted](a-costly-map-hides-a-file-that-a-step-shares.md), since a step might share its value.

**Fix.** It does not count if the bytecode shows that no step reaches the class, or a static field that its initializer may change. If a step uses reflection or Jackson, or holds an object that cannot be inspected, that cannot be shown, and it counts as before.

**Test.** `RedeployTest.aTokenThatNoStepCanGetIsNoReasonToRebuild`, and the script.

**Cost.** None beyond [that of the inspection](a-file-that-a-costly-map-loads-lazily-mixes-rows.md).
