# A damaged newest version let a held batch pass

**Found by** an independent trial of the operator's tools.

**How it showed.** The old store had published 500 rows, then 1,000, and held a delete of 400. Its newest version was damaged. The salvage's steps published the 600 without an approval.

**Cause.** [A run comes before the first pending batch](a-salvage-publishes-a-batch-that-a-check-holds.md), so that the checks know the old store's sizes. Only the damaged version said which batch that is.

**Fix.** A hold on that version has the size by which it was judged. The restored store's first version is judged by that size too, and no run comes between the steps.
Without such a hold, a run comes before each batch that may have been the first pending one. A check may hold one of those where the old store took several batches together, so a step says to go on then.

**What stays.** No run can come between two batches of one source. So if a source's batches lie on both sides of the damaged version's end, and no run had judged the later ones, the checks go by the last readable version's sizes. That is by reading.

**Test.** `SalvageStepsTest.norIsItIfTheNewestVersionIsDamaged`.

**Cost.** With checks and a damaged newest version, up to one run for each batch after the last readable version.
