# An upload's result served another job or input

**Found by** an independent trial of the core.

**How it showed.** In three ways. A batch that was pending across a deployment published a price of 25 as -9.5e148. Two inputs swapped rows. And a fixed class was not applied, since only an upload had loaded it.

**Cause.** `EarlyResults` kept an upload's encoded result for the run, under the function's hash. That hash knew no shapes, was the same for all opaque functions, and outlived the class loader that notes what a module uses.

**Fix.** The cache is deleted. To key it by loader and input would have worked too, but it saved only 1% of a noisy day, on a lone server alone. The other caches that a hash names were read again: saved answers have their shapes in their name, and the hashes of results lie in each input's own set.

**Test.** `NoiseTest.anUploadReadsOnlyChangedBytesOfKnownKeys`.

**Cost.** A lone server parses a changed page twice, as a cluster does.
