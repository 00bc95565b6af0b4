# An interrupted reload skipped an Iceberg version

**Found by** the long fault test `IcebergSinkIT.aProcessThatFreezesOrDiesAtAnyMessageUndoesNothing`.

**How it showed.** A version had no tag.

**Cause.** A reload now empties the checkpoint's list of tables, so that it starts over. The planner took that for a new target, and went straight to the newest version.

**Fix.** A target is new only if it holds no version.

**Test.** `IcebergSinkIT.theStepAfterAnInterruptedReloadSkipsNoVersion`.
