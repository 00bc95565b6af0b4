# The greatest date stopped the PostgreSQL sink

**Found by** an independent trial of other systems' contracts.

**How it showed.** `LocalDate.MAX` gave an error with neither table nor key.

**Cause.** The writer did not know PostgreSQL's range.

**Fix.** The greatest and least values become infinities. Others out of range are refused by table and key.

**Test.** `PostgresSinkIT.theGreatestDateIsInfinityAndOthersOutOfRangeAreRefusedByTheirKey`.

**Cost.** None.
