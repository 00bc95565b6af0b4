# Parquet that named a column twice was called corrupt

**Found by** an independent trial of ordinary files.

**How it showed.** The result of a join was refused with the library's exception.

**Cause.** Nothing checked the names.

**Fix.** It is refused in the same words as CSV.

**Test.** `MisreadParquetTest.aColumnThatIsNamedTwiceIsNamed`.

**Cost.** None.
