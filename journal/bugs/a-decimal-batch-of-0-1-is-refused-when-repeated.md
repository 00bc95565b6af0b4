# A batch of 0.1 with trailing zeros was refused when it was repeated

**Found by** an independent trial of the fixes to sending data.

**How it showed.** Release 0.1 accepted `5.50`. After the upgrade the same file was "other content".

**Cause.** 0.1 hashed decimals without their scales, and a receipt did not say which release made it.

**Fix.** That of [the same bug in web archives](a-warc-repeated-after-the-upgrade-is-refused.md): a repeat is also hashed without scales, which counts only for a receipt that lacks this release's mark.

**Test.** `DecimalInputTest.onlyABatchOfTheFirstReleaseIsRepeatedWithoutItsScales`, and the script of this name.

**Cost.** A repeat with decimals is hashed twice.
