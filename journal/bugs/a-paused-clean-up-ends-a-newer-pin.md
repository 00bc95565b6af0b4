# A paused clean-up ended a newer pin

**Found by** an independent trial of the fixes to clean-up.

**How it showed.** A cleaner stood still for over a minute. It then cut short a pin that had been made meanwhile, and the pinned version was deleted.

**Cause.** [The fix for fast clocks](a-pin-under-a-fast-clock-stops-clean-up.md) judged leases by the time at which the cleaner had begun.

**Fix.** The clock is read after the leases are.

**Test.** `VersionsTest.aCleanerThatSleptDoesNotShortenAPinFromMeanwhile`.

**Cost.** None.
