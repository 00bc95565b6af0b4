# A missing inbox path was a duplicate of another input's batch

**Found by** an independent trial of the clients and connectors.

**How it showed.** A mistyped path, under an id that another input had spent, gave "accepted before" and exit 0.

**Cause.** Once the files were gone, the id alone decided.

**Fix.** The input and the kind of batch must be those in the log too. The lines cannot be compared, since they are gone.

**Test.** `InboxRetryTest.aMissingPathIsNoDuplicateOfAnotherKindOfBatch`.

**Cost.** None.
