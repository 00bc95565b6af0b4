# A change of the key nulled a large number or text

**Found by** an independent trial of the known limits.

**How it showed.** A `numeric` of 22,400 digits became null, also in a partition of a table with the full identity.

**Cause.** Under the default identity the insert for the new key lacks unchanged large values.

**Fix.** `RowHistory` stops at the delete before it, whose old row is not the key's last.

**Test.** `RowHistoryTest.anOldRowMustBeTheLastOneOfItsKey`.
