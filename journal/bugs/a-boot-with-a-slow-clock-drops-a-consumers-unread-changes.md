# A boot with a slow clock dropped a consumer's unread changes

**Found by** an independent trial of the operator's tools.

**How it showed.** After [such a boot](a-boot-with-a-slow-clock-ends-a-pin.md), changes that were seconds old counted as two days old, and expired.

**Cause.** Both of a version's times came from the slow clock.

**Fix.** Clean-up notes when the times of the log's entries go back (`ClockSetbacks`). Whenever the clock passes such a time again, all ages and leases count anew. Three other rules lost. Remembering only the last setback fails at a second boot. Dating a version by its predecessor fails if that one is a day old, or has expired under the slow clock. Counting a lease's times as evidence would let one machine with a fast clock renew all ages for good.

**Test.** `ClockSetbackTest`, the tests of versions and of a consumer.

**Cost.** One look at the storage for each new version, and one or two for each clean-up. After a setback, things are kept for up to one more length. A clock that goes back by less than the time since the last version, or is put right in several steps, still dates versions too early: on a local disk that cannot be told from a machine that was off.
