# The launcher served a rehearsed store without a new connector

**Found by** an independent trial of the newest fixes.

**How it showed.** A restored store was opened for a rehearsal, and caught up again. The old store then got a source. The cluster switched to the restored store without that source.

**Cause.** Connectors were compared only while the restored store followed the old one, which a store that was opened does not do again.

**Fix.** They are also compared if this very store has a record of a catch-up.

**Test.** `TakeoverTest.theLauncherWaitsForANewSourceAlsoAfterARehearsal`.

**Cost.** None.
