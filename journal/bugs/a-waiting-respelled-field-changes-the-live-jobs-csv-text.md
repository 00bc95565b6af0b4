# A waiting job's respelled field changed the live job's text from CSV

**Found by** an independent trial of the fixes for waiting jobs.

**How it showed.** The live job had a text `zipcode`, and a waiting one a number `zipCode`. The live job got null for `NA`, and `12.0` for `12,0`.

**Cause.** A column was converted by one field's type, and both jobs read the result.

**Fix.** A column that stands for fields of different types passes only empty cells and plain words or whole numbers, unchanged. Any other cell refuses the file.

**Test.** `WaitingJobTest.oneColumnOfCsvDoesNotServeTwoJobsFieldsOfDifferentTypes`.

**Cost.** Until the cutover, other cells need a column for each spelling.
