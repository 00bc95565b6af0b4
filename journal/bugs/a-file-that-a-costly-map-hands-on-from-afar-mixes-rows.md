# A file that a costly map handed on from afar mixed rows

**Found by** a review of the limits in [the fix for a setter](a-file-that-a-costly-map-hands-to-a-setter-mixes-rows.md).

**How it showed.** A costly function read labels and handed them to a step through 60 methods, a recursion, an interface with 20 classes, a method that stores in 70 places, a stored lambda or reflection. After an edit a version had rows of both.

**Cause.** A call beyond one of the analysis's limits was taken to store nothing.

**Fix.** Such a call is deferred (`DeferredCall`). Its caller leaves the operands in made-up fields, and a fixed point over all methods finds which of those a step can see. The limits now bound only the work.
To count all that is given to such a call lost: each token that passes a recursive parser would cause full runs. Reflection is treated that way, as nothing better is known of it.
[A library's further calls](a-file-that-a-library-passes-on-for-a-costly-map-mixes-rows.md) are still not followed.

**Test.** `RedeployTest.norDoesOneThatItHandsOnFromAfar`, `aTokenThatGoesFarButToNoStepIsNoReasonToRebuild` and `aFileThatTheFunctionHandsOnByReflectionMixesNoRows`, and the script.

**Cost.** The first run after the upgrade is a full one (`state10`). A token that the job's own code passes on by reflection causes a full run when it changes. So may one that is given to a lambda, if another of the same interface stores for a step.
With all of H2 as the job's own code, a first run took 43 s of CPU time instead of 33 s, and a token that went through a query now counts. With H2 as a library, neither changed.
