# A CSV header of 0.3.0 stopped a replay

**Found by** an independent trial of upgrades.

**How it showed.** 0.3.0 had accepted a CSV file with a zero-width space in a name. `restore --batches` said that the unchanged file "has other records".

**Cause.** A repeat is read by its release's rules, but two new rules for headers applied to it too: dropping invisible characters, and passing over a title that names the key.

**Fix.** Neither applies to a batch of an earlier release.

**Test.** `RepeatTest.inABatchOfFormat6AnInvisibleCharacterBelongsToItsName` and `inABatchOfFormat6ATitleThatNamesTheKeyIsTheHeader`.

**Cost.** None.
