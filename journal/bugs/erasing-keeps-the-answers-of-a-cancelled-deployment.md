# Erasing kept the answers of a cancelled deployment

**Found by** an independent trial of the operator's tools.

**How it showed.** A preview's answers for all records stayed under `state/` for 10,000 versions.

**Cause.** No state names them, so the erasure did not see them.

**Fix.** An erasing run deletes them, unless a deployment waits. Then it reports them.

**Test.** `RandomErasureTest` in `cli`.

**Cost.** After a full run on request, deploying that job again repeats its calls.
