# A Parquet export lost an optional record without fields

**Found by** an independent trial of the clients and connectors.

**How it showed.** `{}` and `null` were both exported as null.

**Cause.** Parquet has no empty group, and the column that stands for one was never written.

**Fix.** It is true wherever there is such a record, and a batch may say so too.

**Test.** `EverydayTypesTest.parquetTellsAPresentRecordWithoutFieldsFromAnAbsentOne`.

**Cost.** None.
