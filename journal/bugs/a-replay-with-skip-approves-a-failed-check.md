# A replay with skip approves a failed check

**Found by** an independent trial of the operator's tools.

**How it showed.** After `--skip`, a table that must be empty was published with a row.

**Cause.** The replay approved any hold.

**Fix.** A replay ends at the input that the old store had published, and [passes only an equal result](../replay-and-inventory.md).

**Test.** `ReplayDecisionsTest.anotherResultIsHeld`.
