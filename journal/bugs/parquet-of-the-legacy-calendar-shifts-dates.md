# Parquet in Spark's legacy calendar shifted dates

**Found by** an independent trial of the clients and connectors.

**How it showed.** In a file of Spark 2, or of a later one in the mode `LEGACY`, 0001-01-01 became 0000-12-30.

**Cause.** The footer says that early dates are Julian, and was not asked.

**Fix.** Such a file is refused if a date that is read lies before 1582-10-15, or a time before 1900, as Spark 3 does by default. A trial of this fix added files of a Spark that names no version.

**Test.** `ParquetTest.anEarlyTimeInSparksLegacyCalendarIsRefused`.

**Cost.** Such a file must be written again.
