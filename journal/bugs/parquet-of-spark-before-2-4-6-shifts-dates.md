# Parquet of an early Spark 2 still shifted dates

**Found by** an independent trial of the fix for [the legacy calendar](parquet-of-the-legacy-calendar-shifts-dates.md).

**How it showed.** A file whose footer names no version of Spark had 0001-01-01 read as 0000-12-30. The footer was simulated.

**Cause.** Spark 2 was known only by its version.

**Fix.** A file with Spark's schema and no version counts as Spark 2, and one that Hive marks as not proleptic is treated alike.

**Test.** `ParquetTest.anEarlyTimeInSparksLegacyCalendarIsRefused`.

**Cost.** Such a file must be written again.
