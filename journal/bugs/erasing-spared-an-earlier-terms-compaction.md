# Erasing spared what the server had compacted in an earlier term

**Found by** an independent trial of [compaction beside the runs](../compaction-without-pauses.md), on two servers with `--elect`.

**How it showed.** The leader had compacted 37 MB for version 19 when it was paused at version 11. The other server took over and was stopped, so the first led again. A record was deleted, and the four erasing steps succeeded without `NOT erased`. But `input/19-…` and `state/19-…` still held the rows from before the delete. Without the pause they went.

**Cause.** Each term has a new engine, and nothing ends the old one's round. The erasing run dropped its own engine's round, and abandoned the future drafts of other processes. This one was neither.

**Fix.** The erasing run abandons every future draft, whichever process made it.

**Test.** `LongRoundsTest.anErasingRunDeletesWhatItsOwnServerWroteInAnEarlierTerm` in `testkit`.
