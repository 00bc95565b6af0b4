# An erased record stayed in a failed deployment's report

**Found by** an independent trial of the core.

**How it showed.** `deployments` served the exception's text, with the deleted value.

**Cause.** The failure lay in the deployment log until ten more deployments had come. The note `last-failure-…` was not deleted either.

**Fix.** An erasing run keeps only a failure's time and code, and drops the earlier entries.

**Test.** `RandomErasureTest` in `cli`.
