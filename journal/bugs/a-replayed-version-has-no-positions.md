# A replayed version had no sources' positions

**Found by** an independent trial of where the fixes meet.

**How it showed.** A restore skipped nothing. After a rollback to its first version, a source said that batches were left out, and refused `--replay`.

**Cause.** Positions are unknown during a replay, and were taken over only after the batch at which that version ends.

**Fix.** Where a version will end, the replay first records the points of the old store's version, unless a batch was skipped or lost.

**Test.** `RestoreTest.aReplayedVersionKnowsWhereTheSourcesStood`.

**Cost.** Up to two more empty batches for each source and version. If the old store has lost that version, the positions stay unknown.
