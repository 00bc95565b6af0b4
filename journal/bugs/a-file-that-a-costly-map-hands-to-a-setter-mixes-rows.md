# A file that a costly map handed to a setter mixed rows

**Found by** an independent trial of what a job is seen to read.

**How it showed.** A costly function loaded labels and passed them to a setter, and a step used the getter. After an edit a version had rows of both.

**Cause.** A read counted only if a method on its stack [stored something itself](a-file-that-a-costly-map-loads-lazily-mixes-rows.md).

**Fix.** `MethodFlow` follows values through calls, fields and lambdas. `Handovers` finds the lines whose results end up in a static field that a step reads, or in an object that both hold. A read below such a line counts.
So a token that the same method reads in another line does not, nor one in a field that no step reads.

**Test.** `RedeployTest.aFileThatTheFunctionHandsOnMixesNoRows`, `norDoesOneThatItLeavesInAnObjectThatBothHold` and `aTokenThatItStoresElsewhereIsNoReasonToRebuild`, and the script.

**Cost.** The state has a new format, so that a store which has missed such a file gets one full run. [A later fix](a-file-that-a-costly-map-hands-on-from-afar-mixes-rows.md) follows reflection, stored lambdas and large methods too, but not the calls within a library. With all of H2 as its own code, a job takes some seconds longer to inspect.
