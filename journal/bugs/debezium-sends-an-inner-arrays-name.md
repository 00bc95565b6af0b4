# Debezium sends the name of an inner array

**Found by** an independent trial of the Kafka source.

**How it showed.** A `text[]` of two dimensions gave a list of texts such as `[Ljava.lang.String;@5e9f23b4`. Arrays of numbers, booleans and bytes gave `[null, null]`, although the connector must fail at what it cannot convert. Those of dates and times end the connector.

**Cause.** Debezium calls `toString` on each element. PostgreSQL's type does not say how many dimensions a value has.

**Fix.** A declared array whose first element has that form stops the source. So does one of only nulls, unless the source has `nulls=take`. No setting makes Debezium send the values.

**Test.** `RowHistoryTest.theNameOfAnInnerArrayIsNoValue`, and `debezium-turns-a-column-of-the-type-name-into-null.py` on the real programs.

**Cost.** A true text of that form stops the source too, and a true array of only nulls needs that option.
