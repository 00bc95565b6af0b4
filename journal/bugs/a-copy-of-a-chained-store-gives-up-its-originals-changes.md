# A copy of a chained store gives up its original's changes

**Found by** an independent trial of the sources.

**How it showed.** The original needed a reload.

**Cause.** Both were one consumer upstream.

**Fix.** A copy's consumer is named by its identity. See [the design](../store-identity.md).

**Test.** `TakeoverTest.aCopyOfAChainedStoreIsAnotherConsumer`.

**Cost.** The old store's consumer stays until it is removed.
