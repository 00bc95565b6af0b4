# A deleted key stayed after a `--reread`

**Found by** an independent trial of the core.

**How it showed.** An unordered input's deleted key outlasted every erasure.

**Cause.** Each upsert since the change has a mark in the order set, which a delete without a stamp left alone.

**Fix.** A delete drops a stamp that has no value.

**Test.** `NoiseTest.aDeletedKeyLeavesNoMarkOfAChangedFunction`.
