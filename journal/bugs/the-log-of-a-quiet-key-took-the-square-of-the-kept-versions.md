# The log of a quiet key took the square of the kept versions

**Found by** an independent trial of the limits.

**How it showed.** After 1,000 versions `log` took minutes. It went on after its client had left, so that followers got no turn.

**Cause.** For each version it indexed the whole table, which walks all later deltas, though it read only one delta.

**Fix.** A table is indexed only if no deltas lead to it. After a second the server sends spaces before the JSON, and stops when that fails.

**Test.** `ManyVersionsTest.theLogOfAQuietKeyReadsEachVersionAFewTimes` and `ClientProbeTest`.

**Cost.** A failure after that second breaks the response off, as with `changes`.
