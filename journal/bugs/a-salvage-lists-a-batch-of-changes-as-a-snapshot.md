# A salvage listed a batch of changes as a snapshot

**Found by** an independent trial of the operator's tools.

**How it showed.** A batch over two inputs, of which one was a snapshot, was listed as a snapshot of both. `--exact` and `--reset-order` were not listed at all.

**Cause.** The list had one kind for a batch.

**Fix.** Each batch has its `options`, which come from each share's receipt, and its command has them.

**Test.** `RandomLostFilesTest` in `cli`, whose batches are all over two inputs.
