# A new leader explained away a gap

**Found by** an independent trial, by reading.

**How it showed.** The consumer read a compacted replica, and `Gaps` asked one that still had the tombstone. That counted as an aborted message, so the gap passed unchecked. We showed it on the broker's answer, and not on two brokers.

**Cause.** Any whole batch in a gap was taken for one that the consumer hides.

**Fix.** It must be a marker, or lie in a transaction that the same answer lists as aborted. Comparing the leaders before and after would not say which one the consumer had read.

**Test.** `GapsTest`.

**Cost.** None.
