# A folder's source undoes later batches after a salvage

**Found by** an independent trial of the fixes to salvage.

**How it showed.** A file gave two records after the backup, and a `submit` then deleted one and corrected the other. After the salvage the source took that file again, and both had their first values.

**Cause.** The steps give the input the old store's records, but the source keeps the backup's position. Kafka's source reads on in the same way.

**Fix.** The salvage copies the old store's position and marks, for every source that is no table's. If some of what the source took is lost, in a pending batch or among the records, the source is paused before that, as by a rollback. A step then replays it. If another writer has changed the input since, a replay could undo that, so the source waits for the operator, and the step names the first such batch. A lost replay or reload asks for a reload.

Versions from before the source's next batch still recorded the backup's point, which was [a bug](a-rollback-after-a-salvage-returned-to-the-backups-position.md).

| option | why not |
| --- | --- |
| Only name the batches that may be undone | That was the first answer. The source still undid them unasked |
| Reload the source | It undoes the same batches |
| Move the source by a batch, so that versions record it | A restored store takes no batch of its own before the steps, and a repeated salvage would refuse it |
| Never pause | Reading again is what brings back a source's lost records |

**Test.** `SalvageStepsTest.aFoldersSourceUndoesNoLaterBatch`, and the six tests after it. `KafkaSourceIT.aSalvagedSourceUndoesNoLaterBatch`.

**Cost.** The salvage reads and writes the marks once. An operator who leaves out its steps no longer gets the source's lines since the backup, but by `--reload`.
