# One run under a slow clock let a table shrink unheld

**Found by** an independent trial of the newest fixes.

**How it showed.** A table that may shrink by a tenth in a day went from 100 rows to 92. After one run whose clock was two days behind, 84 rows were published.

**Cause.** That run took the earlier clock for a fast one, and dated all sizes to its own hour for good.

**Fix.** Nothing tells which clock was right, so `RecentSizes` keeps both datings until the clock has run for a day. Leaving the dates alone would lose a size that only the slow clock saw, or keep a fast clock's sizes for as long as it was ahead.

**Since then** [a rule](../hangs-and-clocks.md) has replaced this.

**Cost.** The second dating has negative keys in the same map. A first try added a field, but a note's binary record cannot gain one. After a fast clock, a size may count for a day after its wrong date, which can only hold a run.
