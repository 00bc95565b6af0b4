# A repeat without --input was refused after a deployment

**Found by** an independent trial of the fixes to sending data.

**How it showed.** A job's only input was renamed, or another was added. The same `submit` as before was then refused, with the advice to take a new id.

**Cause.** An input that was left out meant the present job's only one.

**Fix.** Under an accepted id it means that batch's input. The client leaves the choice to the server, by the name `-`.

**Test.** `RepeatedBatchesTest.batchesOfADroppedInputAreStillDuplicates`, and `BatchesTest.theServerChoosesAnInputThatWasLeftOut`.

**Cost.** The routes for batches take `-` as an input. Against an earlier server, the client sends such a batch twice.
