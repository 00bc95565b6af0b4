# A correction of a list's last nulls ended no quarantine

**Found by** an independent check of clients' requests against the promises.

**How it showed.** A line with `["a", null]` was noise, and was quarantined, in an input that had dropped a field. The correction `["a"]` was accepted, and stayed out of the tables.

**Cause.** In [the hashes of a line's fields](a-dropped-field-that-was-noise-ends-a-quarantine.md), an absent element added nothing, and nor did a list's length.

**Fix.** A collection's hash has its size. No release has written the earlier hashes.

**Test.** `LiveFieldsTest.aListWithOtherNullsAtItsEndIsAnotherRecord`.

**Cost.** None.
