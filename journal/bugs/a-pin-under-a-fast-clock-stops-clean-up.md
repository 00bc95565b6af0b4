# A pin under a fast clock stopped clean-up for days

**Found by** an independent trial of the known losses and hangs.

**How it showed.** A pin of one second, from a machine that was two days ahead, kept every later version for two days.

**Cause.** A lease recorded only its end, by its taker's clock.

**Fix.** It records its length too. A cleaner that finds the end more than a minute further off than that counts the length from now.

**Test.** `VersionsTest.aPinThatWasTakenUnderAFastClockLastsOnlyItsLength`.

**Cost.** A new field in leases of format 4. A cleaner whose clock is far behind ended pins early, [until that was fixed](a-cleaner-with-a-slow-clock-shortens-pins.md).
