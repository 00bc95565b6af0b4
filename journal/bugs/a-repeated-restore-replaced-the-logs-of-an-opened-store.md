# A repeated restore replaced the logs of an opened store

**Found by** an independent trial of the fixes to `restore`.

**How it showed.** A cluster served a store that `--no-catch-up` had opened, and the operator repeated the catch-up. From then on every batch was refused. If the command paused before its last step, it threw away a confirmed batch.

**Cause.** Of the three ways to open a restored store, only [the launcher's](a-repeated-restore-drops-the-clusters-first-batch.md) left a record. A store without a batch of its own passed for unused.

**Fix.** All three go through `Succession.stopFollowing`, which first leaves `logs/kept-open`. A restore looks for that before it copies, and again in its last check. It only replays into such a store, closes it only while it adds batches, and opens it again.

**Test.** `TakeoverTest`: `aStoreThatWasOpenedKeepsItsLogsAndStaysOpen`, and the tests before and after it.

**Cost.** A catch-up after `--no-catch-up` is a replay, which may need the producers' files. A restore to an empty place still copies.
