# A salvage's replay took what had been rolled back

**Found by** an independent trial of the salvage.

**How it showed.** After the backup, a wrong file was rolled back, and its source went on by `--skip`. Some records were then lost. The salvage's step said to replay, which published the wrong file again.
The step was the same if the rollback still waited for its answer, and did not say that the replay would give one.

**Cause.** To bring back lost records, the source replays all since the backup. A replay leaves out only what was skipped from its own starting point. The salvage looks for replays and reloads among the batches, and a skip is none of those.

**Test.** `SalvageStepsTest.itLeavesOutAFileThatWasRolledBackAndSkipped` and `itsStepSaysIfARollbackStillWaitsForAnAnswer` are expected to fail.
