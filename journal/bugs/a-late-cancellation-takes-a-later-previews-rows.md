# A late cancellation took a later preview's rows

**Found by** a reading of the code, and then a test.

**How it showed.** A delayed copy of a cancellation spared the later deployment, but that one had no rows to show after the next clean-up, and a killed build lost its checkpoints.

**Cause.** Every cancellation ended the leases of all builds that nobody was at work on.

**Fix.** It does so only if no deployment waits any more.

**Test.** `DroppedInputTest.aLateCancellationLeavesALaterPreviewItsRows` in `cli`.
