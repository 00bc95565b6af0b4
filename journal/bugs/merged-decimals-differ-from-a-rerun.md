# Merged decimals differed from a rerun

**Found by** an independent trial of the core.

**How it showed.** With prices of 20, 20.0 and 20.00, a mergeable reducer that keeps several decimals published other scales than a new store. The next run then failed to retract that row.

**Cause.** `ScaledMerge` repairs scales pair by pair, which is not associative, and `MergeTree` associated a key's values differently by its history. So did the skew path.

**Fix.** No repair is associative for every reducer, unless it gives all values of a field one scale. So the order is fixed instead: `MergeTree` always merges along the digits of the values' hashes, and a merge of decimals takes no skew path.
The repair now goes place by place, so that a scale stays with its element. The test kit's rerun takes its scales from the same order, and `ReducerCheck` compares numbers.

**Test.** `DecimalsTest.theScalesOfAMergeDoNotDependOnItsHistory` and `aScaleStaysWithItsElement`.

**Cost.** A hot key of a mergeable reducer that holds decimals is merged in one task, in bounded memory; not measured. The format of saved state is `state7`, so the first run is a full one.
