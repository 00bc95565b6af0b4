# A replay kept lapses that a rollback had undone

**Found by** an independent trial of the newest fixes.

**How it showed.** An order left and returned, and the old store was rolled back to before that, which restores its values. The restored store still dropped them, and older lines replaced newer records. Its lapse had come with an earlier catch-up, or with a backup of other partitions. The reverse showed with `--skip`: a skipped batch took the lapse before it along.

**Cause.** A rollback that undid no batch was replayed as an empty one. Any other returned to a version with the same batches, but not always the same lapses.

**Fix.** The old store alone says where values lapse. Before it replays a rollback, a replay drops the lapses that no batch follows, and notes that this rollback restores none. The marks on its batches, and its last version, bring those that the old store has. The mark of a skipped batch moves to the next. A first fix returned to the backup's very version, which a backup of other partitions lacks.

**Test.** `ReplayedOrderTest.aReplayEndsWithTheLapsesOfTheOldStore`, of whose ten cases seven failed.

**Cost.** One more version in such a replay, and an optional note of format 7.
