# A waiting decimal let the live job read 12.000 as 12

**Found by** an independent trial of the fixes for waiting jobs. No release had it.

**How it showed.** While a job waited that widened a `long` to a decimal, CSV with `12.000` or `1.23457E+11` was accepted, and the live job published 12 and 123457000000.

**Cause.** Such a field is stored as a decimal, to keep its scale. Files' columns took the stored type, so the checks of whole numbers were skipped.

**Fix.** Columns of CSV and Parquet take the narrowest type that a job reads. Only Parquet's direct encoding takes the stored one.

**Test.** `WaitingJobTest.wholeNumbersInCsvAreCheckedWhileADecimalWaits`. Parquet's case has no test.

**Cost.** None.
