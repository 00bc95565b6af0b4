# A Parquet MAP for a record became nulls

**Found by** an independent trial of the clients and connectors.

**How it showed.** A `MAP` column for a record of optional fields was accepted with every field null, where the same row in JSON filled them.

**Cause.** The MAP was written as its inner group, which is an undeclared field.

**Fix.** Its keys name the fields. A MAP whose keys are not text is refused, and so is a VARIANT.

**Test.** `ParquetTest.aRecordTakesItsFieldsFromAMapOrAStructAndNoOthers`.

**Cost.** Records that were accepted so must be sent again, under a new id.
