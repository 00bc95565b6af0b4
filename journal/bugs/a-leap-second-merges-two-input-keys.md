# A leap second merged two input keys

**Found by** an independent trial of the fixes to sending data.

**How it showed.** A record with the key 23:59:60 replaced the one with 23:59:59.

**Cause.** An `Instant` has no leap seconds, and Java reads one as the second before it.

**Fix.** It is refused in a key, a map's key or a set. Elsewhere it is read as before, which the page on types now says.

**Test.** `AlteredValuesTest.aLeapSecondIsRefusedOnlyWhereItWouldMergeTwoValues`.

**Cost.** None.
