# A map changed the bytes that a pushed-down top saw

**Found by** an independent attack on the first fix.

**How it showed.** A map changed an array in the key of published totals, and a top over the same totals published the changed bytes.

**Cause.** `Totals` gave one object to its consumers and to its top-k filters.

**Fix.** Each filter reads a row of its own.

**Test.** `JobMistakesTest.aMapThatChangesAnArrayDoesNotChangeItForAPushedDownTop`.

**Cost.** One more decoding of each changed row; not measured.
