# An odd redirect deleted its page

**Found by** an independent trial by a web-search engineer.

**How it showed.** A cookie wall sent `/caf%C3%A9` back to `/café`, and a firewall answered 307 without a `Location`. Both pages were deleted in silence. A repeated `Location` gave `linkgraph` both values, joined by a comma.

**Cause.** Every 3xx was a move, unless its `Location` equalled the URL as written.

**Fix.** `Redirects` takes a 3xx for a move only if it has one target, and that differs from the URL once both are spelt as a crawler requests them. Any other is listed as lost. Escapes are not decoded, since `/a%2Fb` to `/a/b` is a real move. Keys stay as written.

**Test.** `MisreadWarcTest.aRedirectToItselfIsKnownInAnySpelling` and `WholeFetchesTest.aRepeatedLocationCountsOnceAndTwoDifferentOnesAreListed`. Some older fixtures had a 301 without a `Location`, and were given one.

**Cost.** None.
