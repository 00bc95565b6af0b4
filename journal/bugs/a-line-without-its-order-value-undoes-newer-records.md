# A line without its order field undid newer records

**Found by** an independent trial of the documented limits.

**How it showed.** A producer spelt the order field otherwise. Its old lines replaced a newer record, and undid a delete.

**Cause.** A missing field was read as a null, which always wins.

**Fix.** Such a line is refused, in JSON Lines, CSV and Parquet. Kafka's deletes, the test kit and exports write a null. A Parquet export gains a column for an undeclared order field, so that it still loads.

**Test.** `OrderedInputTest.aLineThatLacksTheFieldIsRefusedButANullWins` and `OrderFieldTest`.

**Cost.** Producers that left the field out must send a null.
