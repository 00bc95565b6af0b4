# A change of the key nulled a large array, under a false declaration

**Found by** an independent review of the tests that had changed.

**How it showed.** With `settings=confirmed` on a table whose replica identity was `DEFAULT` or `USING INDEX`, an update of the key or of an indexed column turned an unchanged `float8[]` into null.

**Cause.** [Declarations](../kafka-declarations.md) kept only the certain check: an update without an old row. These two events have the bytes of sound ones, whose array is truly null. One is a create, and the other has an old row whose nullable columns are all null.

**Fix.** Such an event stops the source if it has null in a field whose type may lack a placeholder: a collection, a record that is not JSON, bits, or bytes sent as text. A nullable column's old value proves the full identity, and `nulls=take` vouches for it, as in 0.3.1. `partial_updates=skip` does not pass the event, since that would lose a sound change.

**Test.** `DebeziumIT.aNullThatMayStandForAnUnchangedArrayStopsTheSource`, and the method after it.

**Cost.** About 50 lines. A sound table can stop once, and without schemas it does so at the first update of a row with such a null.

**Options that lost.** A mark for each row with a large value would be certain, but grows with the table. To doubt numbers and texts too would stop most sound tables. So a false declaration can still null a `numeric` of about 40 digits or more, or Base64 in a `String`, and a delete under an index that lacks the key can still name the wrong row.
