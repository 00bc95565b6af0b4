# A repeat of a killed salvage printed no steps

**Found by** an independent trial of the operator's tools.

**How it showed.** `restore --take-over --salvage` was killed after its hand-over. The repeat succeeded and named no step, although the new store had only the backup.

**Cause.** A repeat after the hand-over had nothing left to do, and reported as after a copy.

**Fix.** If the new store has not caught up, the repeat prints the steps in the salvage's folder, and fails if it is given none. [They are safe to repeat](a-salvages-steps-taken-again-drop-the-pending-batches.md).
The first fix took any folder's steps, and a trial of it lost a batch by those of a rehearsal. So a takeover now [marks its folder](two-folders-of-a-salvage-count-as-final.md).

**Test.** `SalvageStepsTest.aRepeatAfterTheHandOverGivesTheStepsAgainOrFails`.

**Cost.** None.
