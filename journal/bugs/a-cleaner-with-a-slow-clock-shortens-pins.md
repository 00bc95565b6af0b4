# A cleaner with a slow clock shortened others' pins

**Found by** the author of [the fix for fast clocks](a-pin-under-a-fast-clock-stops-clean-up.md).

**How it showed.** In a test, a cleaner was two days behind. It took a pin of an hour for a fast clock's, and let it end an hour after its own time. The next clean-up by anybody else expired the pinned version.

**Cause.** It judged a lease's end by its own clock alone.

**Fix.** No lease was taken later than the storage got the record that holds it. So the cleaner judges by that time, if its own is earlier.

**Test.** `VersionsTest.aCleanerWithASlowClockShortensNoPin`.

**Cost.** One more look at the storage in a clean-up that finds a pin. A cleaner that is far ahead needed [another fix](a-cleaner-with-a-fast-clock-ends-a-pin.md).
