# A salvage's replay took what had been rolled back

**Found by** an independent trial of the salvage.

**How it showed.** After the backup, a wrong file was rolled back, and its source went on by `--skip`. Some records were then lost. The salvage's step said to replay, which published the wrong file again.
The step was the same if the rollback still waited for its answer, and did not say that the replay would give one.

**Cause.** To bring back lost records, the source replays all since the backup. A replay leaves out only what was skipped from its own starting point. The salvage looks for replays and reloads among the batches, and a skip is none of those.

**Fix.** If the source's marks have a skip within the replay, the step asks for a reload, as it does after a lost replay. A folder's reload leaves out what was skipped, and a topic's asks for consent, since it cannot.
A source that was paused already is never replayed by a command of the steps, and a step says to correct first what was wrong.

| other option | why not |
| --- | --- |
| Have that replay leave out the skipped steps | It changes every kind of source, and a topic's replay cannot |
| Reload after any rollback | One that did not reach the source would cost a reload too |

**Test.** `SalvageStepsTest.itLeavesOutAFileThatWasRolledBackAndSkipped` and `itsStepSaysIfARollbackStillWaitsForAnAnswer`. `aSkipThatAnswersTheBackupsRollbackNeedsNoReload` bounds the fix.

**Cost.** A reload needs all of the folder's files, and deletes another writer's records. The step now says so, since the reload's own question names only the salvage's batch. If the marks are lost too, nothing says which files were skipped.
