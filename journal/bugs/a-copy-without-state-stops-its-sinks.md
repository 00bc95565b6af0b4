# A copy without state stops its sinks

**Found by** an independent trial of the runbook's plain copies.

**How it showed.** After a full run of a copy without `state/`, a sink could never read the version that it had.

**Cause.** The repair of older versions left out those whose whole folder was gone.

**Fix.** It repairs those that a consumer has. To expire them instead would also have ended rollbacks to them.

**Test.** `RestoreTest.aFullRunOfACopyWithoutStateRepairsTheVersionThatAConsumerHas`.

**Cost.** A full run for each such version. One whose job cannot be loaded stays unreadable, and its sink needs `--reload`.
