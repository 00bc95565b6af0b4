# A rollback after a salvage returned a source to the backup's position

**Found by** an independent trial of [the fix that copies a source's position](a-folder-source-undoes-later-batches-after-a-salvage.md).

**How it showed.** After a salvage, a wrong file was rolled back. `--skip` then counted every file since the backup as skipped, and a later `--reload` put a key back to its value in the backup. `--replay` took all those files again, over a later correction.

**Cause.** A version records a source's point only from that source's batches. The salvage moves the source without one, so the versions until its next batch recorded the backup's point.

**Fix.** The position notes the salvaged point, and the input version after which the steps begin. The version that publishes the next batch records that point. Earlier ones keep the backup's, such as those of the deployments among the steps.

| option | why not |
| --- | --- |
| The salvage accepts a batch that only moves the source | A deployment's version would record the point before the records have come |
| A last step has the source accept such a batch | It needs the source's system, and a paused source can take none |
| Correct the point in the rollback | It cannot tell such a version from one that was rolled back to the backup |

**Test.** `SalvageStepsTest.norDoesItsReplayAfterARollback`, and the two tests after it.

**Cost.** An optional field of a position, in format 9.
