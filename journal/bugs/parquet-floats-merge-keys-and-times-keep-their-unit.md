# Parquet's floats merged keys, and its times kept their writer's unit

**Found by** an independent trial of ordinary files.

**How it showed.** The keys 20,000,000 and 20,000,001 became one record. One second was 1,000 in one file, and 1,000,000 in the next.

**Cause.** A `FLOAT` was widened to a double before the check for lost digits, and a `TIME` was read as its bare integer.

**Fix.** For a whole number, a float is refused from where it may have lost digits, and a `TIME` unless it is in microseconds. Converting it would have mixed the new unit with stored records, in silence.

**Test.** `MisreadParquetTest.aFloatFillsAWholeNumberOnlyWhileItHasAllItsDigits` and `ParquetValuesTest.aTimeFillsANumberOnlyInMicroseconds`.

**Cost.** A producer of times in another unit must cast them.
