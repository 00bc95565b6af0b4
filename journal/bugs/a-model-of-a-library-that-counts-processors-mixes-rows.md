# A model of a library that counts processors mixed rows

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** `define` loaded the model from a file. After an edit, a run published rows of both models. So it did with a `long` in an object that also had a start time.

**Cause.** Objects that cannot be compared whole were trusted.

**Fix.** If a step holds such an object, the files and settings that `define` [was seen to read](a-file-whose-name-is-computed-mixes-rows.md) are compared in its place.

**Test.** `RedeployTest.aModelOfALibraryThatCountsProcessorsMixesNoRows` and `aValueThatIsHardToSeeMixesNoRows`.

**Cost.** Each process hashes the files that `define` reads. For such a job any edit of them causes a rebuild, and workers with different ones fail a run.
