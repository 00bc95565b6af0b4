# `history` failed beside a version that was given up

**Found by** the author of [an earlier fix](give-up-reopens-a-logs-slot.md).

**How it showed.** After `repair --give-up` had emptied an old version's entry, `history`, `batches` and `deployments` failed until that version expired. So did `rollback`, after its batch had been accepted.

**Cause.** Each list walked back through the versions, and stopped at the first that it could not read.

**Fix.** A list passes over a damaged entry. `history` names the gap, and `batches` gives no version for that one's batches. A sink's plan reads no further back than the sink is.
`log` still fails there, since a log without one change would be a wrong answer. So do `backup`, and the search for unused jars, which must know every kept version.

**Test.** `RepairCommandTest.theOtherVersionsAreListedBesideOneThatIsGivenUp`.

**Cost.** None.
