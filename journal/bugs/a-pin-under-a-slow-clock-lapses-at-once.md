# A pin under a slow clock lapsed at once

**Found by** an independent trial of the core, by reading.

**How it showed.** A pin for an hour, from a process whose clock was behind, was acknowledged. The next clean-up expired its version.

**Cause.** A lease ended by its taker's clock.

**Fix.** A pin looks at the time that the storage gave to its entry. If its own clock is over a second behind that, it commits again by the storage's, and says `EXPIRED` if a clean-up came in between.

**Test.** `VersionsTest.aPinThatWasTakenUnderASlowClockLastsItsLength`.

**Cost.** One more look at the storage for each pin and renewal; not measured.
