# A second wrong clock lets a table shrink unheld

**Found by** an independent trial of the fixes to clocks.

**How it showed.** After two runs with different wrong clocks, `shrinksAtMost(0.1)` let a table go from 100 rows to 84 in two steps.

**Cause.** `RecentSizes` keeps one earlier dating, and a leap forward of over a day ends it.

**Fix.** None: it is open. Keeping every dating was worked through, but not built. The days 0, -30, -2, 0 are also what a store sees after one clock that was 30 days fast, and then three true runs over a month. There the old size must not count, as `RecentSizesTest.theSizesOfAFastClockDoNotCountAgainWhenTheirHourComes` requires. So a fix needs a second clock, such as the storage's.

**Since then** [a rule](../hangs-and-clocks.md) has replaced this.

**Cost.** None.
