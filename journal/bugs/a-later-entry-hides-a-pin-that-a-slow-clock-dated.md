# A later entry hid a pin that a slow clock had dated

**Found by** an independent trial of the fixes.

**How it showed.** A version was pinned for a day while the clock was two days behind. The clock was put right, a second pin was taken, and the next clean-up deleted the first one's version.

**Cause.** [The search for a setback](a-boot-with-a-slow-clock-ends-a-pin.md) looked only at the time of the retention log's last entry.

**Fix.** Whoever takes a pin notes the setback, if both its clock and the storage's are well behind the last version's time.

**Test.** `ClockSetbackTest.aLaterEntryDoesNotHideThatASlowClockDatedAPin`.

**Cost.** A pin costs one more look at a file.
