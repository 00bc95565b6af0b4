# One run under a fast clock let a table shrink unheld

**Found by** an independent trial of the clients' record.

**How it showed.** A table that may shrink by a tenth in a day went from 100 rows to 92. After one run whose clock was two days ahead, 84 rows were published.

**Cause.** That run forgot all sizes that seemed over a day old.

**Fix.** `RecentSizes` keeps up to 168 sizes whatever their age, and counts those of the last day. A run whose own clock is ahead still judges by that clock.

**Since then** [a rule](../hangs-and-clocks.md) has replaced this.

**Cost.** None.
